# Runs and leads of an independent test of the operator's tools, run by a model (77b7376e)

No run lost a confirmed row or gave a wrong one. All finds concern availability.

## Finds

| Script | Bug shown | Control passed |
| --- | --- | --- |
| `operator-coordinator-crash-during-sync` | 3 of 3, each at the first attempt | 1 of 1 |
| `operator-full-coordinator-never-starts` (same cause) | 2 of 2, and for 4 of 9 amounts of free space in a sweep | 1 of 1 |
| `operator-full-coordinator-restarts-silently` | 2 of 2 | 1 of 1 |
| `operator-removed-node-blocks-restart` | 4 of 4, and once in a soak test. An earlier order of steps passed once | 2 of 2 |

## Runs without a find

| Run | Count | Checked |
| --- | --- | --- |
| Upgrade, restart and rollback, with three coordinators and certificates | 6a36ad67 after SIGTERM and after SIGKILL, f72c94a after SIGTERM; 34-36 queries each, half unfinished | Earlier rows unchanged, no duplicates, manifests, ownership; repeated keys for 6a36ad67 |
| Upgrade from 6a36ad67 with `required`, `parameters`, five rules, orderings and `dpop` credentials | 1 run, 40 queries | Earlier rows, duplicates, `discoveredFrom`, keys. No independent evaluation of the rows |
| Soak under keyed load, with host names: restart, kill, wipe, move and swap nodes; restart, lose and replace coordinators; `--trust-data-dir`; new certificates | 2 runs, 14 procedures, 3,469 queries, 1,714 rereads, 1,697 repeated keys | Exact rows, `complete`, same id for a key |
| An earlier soak, which replaced all three coordinators | 2,614 queries | It found the removed-node bug. Its checker wrongly rejected cut 201 responses, so it tested no resume |
| SIGKILL during a node's first start on an empty directory | 6 | Ready and safe to stop again |
| SIGKILL of a starting coordinator at other file events | 6 | Serves again |
| Removing and adding uniform, bearer and allowed origins, and removing the issuer, at run time | 1 | Results follow the policy after 3 s |
| The only coordinator with an old directory, then a restart of all nodes | 1 | Serves again |

## Leads

- A stopping node logged `Request failed: POST /v1/queries` with a `CancellationException`, which `Problems` maps to 500. No client saw a 500.
- A replaced coordinator with a new IP address took 29 s and 54 s to serve, probably because of the JVM's DNS cache.
- After the only coordinator returned with an empty directory under running nodes, one key gave two query ids within a second. That is outside the promises.
- By reading, a replacement that receives a snapshot, and an empty `currentEpoch.tmp`, can reach the failure of `operator-coordinator-crash-during-sync`. [Its fix](../bugs/coordinator-crash-during-catch-up.md) covers both, and tests the second.
- By reading, `QueryHeader.isOwnedBy` lets every token with the same `dpop` key take over a query that 0.2.0 logged without sign-in.
- Nodes that get SIGTERM together with the coordinators take 22 s to exit, and cannot close their ledgers. The documents give no order.
- Not run: five coordinators, the pod limit during these procedures, DPoP proofs across an upgrade, an upgrade that outlasts the retention, a node's full disk, the default warm-up, the API over HTTPS,
  rotation of the operator token, and restoring a saved policy on a new cluster.

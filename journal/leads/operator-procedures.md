# Operator's tools and procedures: what was run, and leads

An independent test of cd53ac99, run by a model on real processes.

## Finds

| Script | With the trigger | Control |
| --- | --- | --- |
| `operator-full-coordinator-never-exits` | 2 of 2 runs fail; 2 more runs showed the hang with one full disk | 1 of 1 passes |
| `operator-low-disk-crash-expires-results` | 2 of 2 runs fail | 1 of 1 passes |

## Run without a find

| Procedure | Runs | Checked |
| --- | --- | --- |
| Upgrade from 6a36ad67, after SIGTERM and after SIGKILL; rollback after the latter | 2 | 45 ended and 45 unfinished queries of all forms, rules and four kinds of `podCredential`: results, manifests, pages, row prefixes and keys. A policy changed at run time; one spent DPoP proof in one run |
| Upgrade from f72c94a, and rollback | 1 | The same queries without `demand`, `required` and `parameters`: pages and row prefixes. The policy |
| Under load: three rolling restarts, three coordinators restarted (two empty), two nodes added, three removed, one replaced under its id and one under a new id at its address | 1 | 806 keyed queries over changing documents, 58 resumes: offsets, rows, labels and every key again. The longest stall was 4.2 s |
| All three coordinators replaced at new IP addresses, with TLS; a node started while one name did not resolve | 1 | No query failed |
| One coordinator's disk full, with restarts: each member in turn, a follower for 40 s, and a standalone coordinator | 3 | Recovery once there is space |
| Hung disk of the leader, then of a follower, 25 s each | 1 | No query failed |
| A node's disk at 0 bytes free, a restart in that state, then space and another node's crash | 1 | 79 keyed queries, `safeToStop` |
| A node restarted during a query without rows, then that query's node killed | 1 | The resume |

The upgrades showed only documented effects: an anonymous key with a `dpop` credential is new, and a query that orders by equal times
in two spellings and then by a second key fails with `internal_error`.

## Leads

- **A coordinator with a full disk ran for 12 s without exiting** after it had been the leader and was restarted (seen once). It served as soon as there
  was space. A failed write of `acceptedEpoch` probably causes a retry instead of an exit.
- **A follower that needs a snapshot** on a full disk should reach the same deadlock as the first find (read only; 11 restarts did not).
- **A stopped bookie** (I/O error, read-only file system) and another node's crash should expire queries as in the second find. So should ended
  queries, since reading their logs needs a ready node (read only).
- **A rollback can give an offset another row.** A query that was unfinished at the copy and resumed after the upgrade is resumed again from
  the restored log. deployment.md does not say so (not tried with changing documents).
- **`withStartupPolicy` clears the replaced policies.** After a full restart with new values, a node with values that the cluster did have
  exits, or reverts the policy if it starts first. pods.md says that only of values that the cluster never had (read only).
- **A disk whose syncs take 2 to 10 s** counts as a copy, but its registrar abstains. With three nodes, `--safe-to-stop` may then allow a stop after
  which every keyed query gets 503 (read only).
- **`notifyRestartedBookies` sends one entry.** If it misses the restarted bookie, an idle ledger needs all three nodes for its recovery, while
  `safeToStop` is true (read only; one run passed).
- Not tested: old or damaged coordinator directories, five coordinators, `--trust-data-dir`, `policy --apply` on a new cluster, and policy changes during a query.

# Leads and runs of the core test at 6a36ad67

From an independent test of the core, run by a model. Its finds are `faults-failover-forgets-storage-roots`, `faults-pause-fails-evaluation`,
`faults-cancel-after-crash-fails-query` and `faults-two-copy-log-blocks-resume`.

## Runs

The history check was extended, with its checker unchanged except that failing pods may fail. One pod in seven hangs, resets, truncates, is slow, has a syntax error or
answers 429, 500 or 503. More links lead to hot pods. The new faults are packet delay (100-1,200 ms, through a TUN device), packet loss, TCP resets, repeated short pauses and
wall clock steps. Runs 2-4 also sent probes: a chain of eight documents that takes 1 s, with `timeoutMs` 3,000.

| Run | Setup and faults | Faults | Queries | Cut streams | Pod requests | Probes | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3 nodes; kill, drain, pauses, partitions, loss, resets | 15 | 1,089 | 71 | 22,730 | | No violation |
| 2 | 3 nodes; packet delay, pauses of all nodes, resets | 13 | 643 | 92 | 12,733 | 513 | No violation; 5 probes partial |
| 3 | 4 nodes; splits, one kill with the default warm-up, two clock steps | 12 | 531 | 29 | 11,555 | 488 | See below |
| 4 | 3 nodes, HTTP/2 pods; partitions, delay, loss, pauses | 12 | 926 | 29 | 17,213 | 460 | No violation; 5 probes partial |

- No run had a wrong, lost or repeated row, a row of another user, a working pod listed as failed, or over 10 requests to a pod in a second.
- All ten partial probes ran during a delay between one node and the pods.
- In run 3, a node whose clock was 25 minutes ahead refused DPoP proofs with 401. The checker reported those, and three later uses of proofs of the same clients as replays; these
  appear to be first uses of the refused proofs. Two documents of the hottest pod were `deadline`.
- Seven single faults in sequence (SIGKILL and SIGSTOP) hit long and ended queries with keys. Every sampled query was served by the other two nodes during each fault; seven resumes took
  13.6-17.8 s, which led to `faults-two-copy-log-blocks-resume`. The run ended early through a fault of its harness, without a final audit.
- Coverage is thin for clock steps (two) and the warm-up (one restart). TLS toward pods, disk faults and more than four nodes were not run.

## Leads, from reading only

1. `QueryPipeline`:`RESTORING` has a timer of `timeoutMs`. A plain resume can fail with `cpu_limit_exceeded` on a colder or slower node, or after two takeovers that each used most of the timeout.
   [Shown and fixed](../bugs/slow-restoration-fails-query.md).
2. `StorageDiscovery`: rebalancing, a join or a new policy may discard the learned roots without any fault, and accepted queries then end at their deadline.
   Outcome, from reading: no longer so. Every node keeps the latest 50,000 roots in `SharedStorageRoots`, which neither event clears, and any owner adopts them (`StorageDiscoveryTest.nextOwnerKeepsRoots`).
3. `LogExecutors`: 32 blocked recoveries use all read threads, so `findWriter`, and with it calls for healthy queries, waits behind a slow or unrecoverable ledger.
   [Shown and fixed](../bugs/slow-log-stays-unavailable.md).
4. `QueryDirectory.enqueueLogSearch` keeps the lookups of disconnected clients, so retries of a slow recovery queue up without a bound.
   [Shown and fixed](../bugs/slow-log-stays-unavailable.md).
5. `RetainedSession.addResult` drops `pod_rate_limit` results because a takeover restarts the deadline, but keeps anonymous copies and `pod_unavailable`, which the old deadline also causes.
   A resumed query may be partial, or fail `required`, for that reason alone. **Shown by a test, and [fixed](../bugs/replayed-deadline-results.md).**
6. A running query on a two-copy ledger probably sends no row for 10 s when the other holder hangs (`setAddEntryTimeout`).
7. `AdmissionPolicy.hasRoomForTakeover` counts the pending documents of long queries that only wait for the pod limit. Enough of them would refuse takeovers on idle nodes.
   Not run. By reading it takes 70,000 pending documents per core at the initial window, and the refused query [no longer expires](../bugs/refused-takeover-expires.md).
8. `BookKeeperLogStore.start` throws if the coordinators lose their majority just after the node has connected, so a starting node exits instead of waiting. Shown and [fixed](../bugs/failed-node-start.md).

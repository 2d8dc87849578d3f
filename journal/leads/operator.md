# Leads from an independent test of the operator's tools, run by a model

All at 6a36ad67. The behavior of Curator, ZooKeeper and BookKeeper comes from their bytecode and logs where a report says so, and otherwise from knowledge of their sources.

## What was run

| Scenario | Result |
| --- | --- |
| `operator-coordinator-snapshot-race` | 2 of 2; control 1 of 1. Two earlier variants with a younger directory ended with a dead thread and a replacement that never voted |
| The same restart without a proxy | 18 catch-ups by log had no error. In 1 of 8 by snapshot, the status thread loaded the database; that transfer failed and was repeated |
| `operator-reused-address-counts-twice` | 4 of 5; control 1 of 1 |
| `operator-stale-bookie-registration` | 2 of 2; control 1 of 1 |
| One node with `--log-copies 1` and a warm-up of 3 s: SIGKILL and SIGTERM during a query, restart, resume | 1 run each; 50 of 50 rows, none repeated |
| One node: a pod pattern is removed and restored during a query of 120 documents | 2 runs, both `complete`. At most 10 requests a second in the run that counted per pod |

Not run: upgrades from f72c94a, TLS, the metrics and alerts, removal of nodes, backup of the policy, and a randomized fault run under load.

## Leads, only read

1. `EnsembleRunner.readStatus` can also load the database during `truncateLog`, when a former leader rejoins. A `digest mismatch` is only logged, and the damaged coordinator keeps voting.
2. `getLastLoggedZxid` returns the last applied transaction, not the last logged one, so a running follower understates its log to `VotingGuard`. No loss was derived from it.
3. A stale `BookieRegistry` with a replaced disk: the node would refuse the new bookie, and treat its copies as lost.
4. Vert.x forwarding probably keeps a moved node's old address too, and then reaches another node (compare L5).
5. Mixed `--log-copies` while a cluster grows from one or two nodes. With 2, `LedgerRepair` shrinks other nodes' ledgers to two copies and marks them verified. With 1, `replaceEnsemble` builds an ensemble below the ledger's acknowledgement quorum; the exception is no `LtqException`, so it would end the whole repair pass.
6. A node that was removed for good keeps its record under `/log/disks`, so `BookieCatchUp` waits for it in every unclosed ledger that names it.
7. `IdleCheckpointer` and BookKeeper's `SyncThread` both write `lastMark`. If a slow size-triggered checkpoint ends after an idle one, the mark moves back into erased bytes, where a replay ends at the first zero length.
8. `Node` joins before `openToClients`. A wrong TLS file or an occupied API port then ends a member without `leaveCluster`, at every restart by the supervisor. The shutdown hook is also installed only after the start.
9. `withStartupPolicy` clears `replacedPolicies`, and so does the loss of all coordinators' data. Nodes that are still configured with an earlier policy then exit at their next start.
10. On nodes that were started without `--issuer`, removing the last issuer from the policy makes the cluster anonymous, while nodes that were started with one refuse every call.

## Outcomes

| Lead | Outcome |
| --- | --- |
| 1 | No longer applies: [the status thread never loads the database](../bugs/coordinator-snapshot-race.md). A `digest mismatch` is still only logged; no cause of one is known |
| 2 | Shown in a unit test and [fixed](../bugs/voting-reference-too-low.md) |
| 5 | Shown and [fixed](../bugs/options-of-other-nodes.md) |
| 6 | By reading, this is [the documented wait](../bugs/restarted-majority-waits.md): it needs a restarted bookie and a missing one in the same unclosed ledger |
| 7 | Not a bug. In the source of BookKeeper 4.18.2, `Journal.checkpointComplete` ignores a mark below the last stored one, under a lock |
| 8 | Shown and [fixed](../bugs/failed-node-start.md) |
| 9 | Intended, and now in the manual. If the earlier values were kept, a stopped cluster could never return to them through its options. The node's message names the remedies |
| 10 | Shown and [fixed](../bugs/last-issuer-turns-sign-in-off.md) |

## Suspected losses from earlier tests

| Lead | Outcome |
| --- | --- |
| An old directory beside a lagging coordinator | Shown in a unit test and [fixed](../bugs/voting-reference-too-low.md) |
| A full disk plus a crash made an unfinished query unreadable | Not shown in 4 runs that filled one, two or three disks during a query, killed its node and freed the space. Two had exact rows. Two with 40 MB of rows on a heap of 512 MiB resumed, and ended with `memory_limit_exceeded` |
| Steps of the wall clock | No loss by reading. The log never reads that clock. BookKeeper uses it to name the first journal file of an empty disk, and to time flushes and compactions |
| A power loss that reverts directory operations | Not tested, for lack of such a file system. BookKeeper relies on the sync of a new file to make its name durable |
| A restarted bookie misses the one entry of `notifyRestartedBookies` | Open, and only read. An idle ledger would then await its writer's node for a recovery |

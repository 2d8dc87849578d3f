# Recent fixes of the cluster

By an independent test of the fixes, run by a model. Builds: 9d9f8860, then e858ea15.

**Read:** 97c781b3, 81dea170, 643abea9, 2b2a3de7, ccda3c7a, 7ca67374, 468e5b75, 0ffe8b30, f9330c60, 6e0219c9, 5c5173c5 (most), 691c1810, 9d9f8860, and the tests of 2e0bff10.
**Not run:** d7cbd954 (its diff was read, and it removes no test line); overload (both admission commits); full disks; `Retry-After`; large policies; a server that refuses one node.

## Finds
`fixes-silent-server-extends-deadline` and `fixes-http1-bursts-reconnect`. Both are regressions of latency whose cost the journal names. No lost row or wrong answer was found.

## Other runs
| Run | Result |
| --- | --- |
| History check at 9d9f8860, seed 71: 3 nodes, 9 faults (drains, kills, pauses, also during takeovers), 871 queries | No violation but 10 of the kind below |
| History check at e858ea15, seed 72: 4 nodes, 6 faults (coordinator majority, isolation, drain, old disk), 455 queries | No violation but 1 of that kind |
| 5 nodes, one named server down, one flapping, one node paused for 5 s, 180 queries | No handover for a route, and no row of the working server missing |
| `operator-coordinator-crash-during-sync` at e858ea15 | 10 of 10 restarts served. It was not confirmed that a kill hit the window |

The 11 reports are `required_document_unavailable` for a denied `extra` document. That is taken for the intended fix of E2 (extended profiles), which the shared checker predates.

## The argument of coordinator-crash-during-catch-up.md
It holds. The order of calls was checked in the bytecode of `Learner.syncWithLeader` of ZooKeeper 3.9.6; the rest is reasoning from the protocol.

- A leader proposes in epoch e only after a quorum has acknowledged NEWLEADER. So any transaction of e, or a snapshot at (e, 0), proves that e's initial history is committed.
- The learner truncates or saves the snapshot, appends, commits, and then writes the epoch. Its files are thus a prefix of the leader's history, and its vote is that of a slow follower of e.
- The accepted epoch is written earlier, so ZooKeeper's check of it still passes. The reload after a truncation cannot raise the epoch.
- The journal omits one case: the start syncs the raised epoch, but not the log that it read, perhaps from the page cache. A later power loss can keep the epoch without its history.
  Elections stay safe, since that member was not in e's quorum, and each majority includes one that was. `EnsembleRunner.readStatus` would overstate its zxid as (e, 0). A sync of the logs before `setCurrentEpoch` closes that.
- 0ffe8b30: the epoch file uses `FileDescriptor.sync`, so an interrupt should not stop a healthy coordinator.

## Changed tests (read, not run; up to e858ea15)
| Test | Verdict |
| --- | --- |
| `PromiseChecker`, `FaultInjector`, `LargeDocumentTest`, `TurtleFuzzTest`, `AdmissionPolicyTest` | Stricter |
| `RouteHandoverTest.nodeThatOneServerBlocksKeepsItsPods` | Reversed on purpose for named origins. For unnamed ones it is stricter, since it now proves that the owner is blocked |
| `InterruptedLogTest`, "an unreadable log must expire" | Narrower, on purpose. `OutageTest.expiresLostLogDespiteRenewals` covers a lost disk in the store, but not the path through `QueryDirectory`. A log on a stopped bookie no longer expires while anyone calls |
| `OutageTest`, `RawLedger`, `FormerOwnersTest`, `PeerTestCluster`, `TestCluster` | Signatures and fixtures only |
| `RequiredDocumentsTest`, `AnswerVerifierTest` | Tolerated cases became errors; no weakening in the parts that were read |
| `LtqClientTest` | Follows a changed behaviour, and asserts more |
| expectations.tsv | Five exemptions removed; one new script is `on-request` |

## Leads, not shown
1. A draining node logged `ERROR Request failed` with a `CancellationException` five times, just before `Stopped`. No client recorded a 500.
2. `RestartGuard` withdraws `lastEntry.BOOKIE` only if the bookie holds the ledger at its start. If an ensemble change drops it and a later one adds it again, a comparison trusts the stale number. Loss also needs an old disk.
3. `LedgerRetention.renewLedger` has no bound like `MAX_OUTAGE` while a bookie is stopped, and then needs no owner (P96).
4. Removing a pod pattern does not clear `failedNamedOrigins`, so a node that has handed over for that origin stays without pods.
5. If an origin's root announces a storage and pods lie below it, one `Retry-After` without a `Link` field pauses all undiscovered pods for its whole length.
6. Waiters that a pause already holds are released on the running clock, so a later stall delays them by its length.
7. `cold_start` refuses without forwarding, also on an idle cluster, and the warm-up does not raise its limit.
8. d7cbd954: `failedOrigins` keeps the first four failures, so four servers that are down for all nodes can still hide a node without a route.

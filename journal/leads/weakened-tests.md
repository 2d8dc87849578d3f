# The tests that were weakened before 0.3.0

An independent review, run by a model, compared each with the code at 9a765811. It only read: **every expected failure below is
a prediction.** [test-review.md](../test-review.md) has the history, and [changed-tests.md](../bugs/changed-tests.md) the changes of 0.3.0.

## Restored

| Test | Strict form |
| --- | --- |
| `PromiseChecker`, the pod limit | 10 requests in any second, without an allowance for standby permits. [The bug that it hid](../bugs/paused-server-owner-changes.md) is fixed |
| `AdmissionPolicyTest.doesNotTakeAStarvedQueryForASmallOne` | Present, and unchanged since 0.2.0 |
| `LinkExplosionTest` | `endsFiftyQueriesThroughTheHubWithinTheirBudgets` runs without the earlier homepages. Only the test that allows no `busy` has them |
| `ShardBalancingTest`, the upper bounds | 23% and 21% |

## The strict form was wrong

| Test | Argument |
| --- | --- |
| `EntryVerifier` allows an arrival 15 s later | A fetch timeout excludes up to 15 s of network delay, so that a delay inside the cluster is not reported as a pod's failure. A correct node can thus read such a response. The query's end still bounds it |
| `OverloadCompensatorTest`, and the cap on a deadline's extension | With the cap, a long overload ends accepted queries by `deadline`, against promise 5. `OverloadClockTest` and `RegulatedSessionTest` test the replacement |
| `BodyBacklogTest`, no early retry at a server that limits resets | That server closes the connection, which frees its windows, so the retries are correct |
| `LimitTest` repeats after `busy` | Admission precedes compilation, so `busy` is a correct answer to a burst. A single query must get 413 at its first attempt |
| `IdempotencyTest` holds a query on each node | That is setup: an idle node admits one query, or it could stay `busy` for good. The cause of the refusal is asserted |
| `LargeDocumentTest` repeats its concurrent queries after `busy` | They overload one node on purpose, so `busy` is correct. Every accepted query must be complete |
| `BatchingTest`, 34 ms instead of 10; the lower bounds of `ShardBalancingTest` | They state a tuning constant and a rule that were changed on purpose, and no promise. Both run on a simulated clock |
| `WarmUpTest`, 120 s instead of 60 | It is another test, with two whole nodes, and the limit only detects a hang |

## Still owed

Worst first. None of these changed in 0.3.0.

| Test | Change that restores it | Expected failure |
| --- | --- | --- |
| `FaultInjector` omits overlapping network faults | Remove the check of `nextNetworkFaultNanos`, and raise `MAX_DELAY_MILLIS` above the arrival bound | `pod limit`, by a retransmission that is also delayed. [The guarantees](../../docs/guarantees.md#what-the-pod-limit-assumes) exclude that by an assumption |
| `FaultInjector` ends faults after 10 s | Add a compound fault that pauses a server for 150 s | `pod limit`, with up to 20 requests at once. Excluded in the same way |
| `OverloadTest` asserts no latency, and leaves the CPU unsaturated | Drop `--target-utilization=0.25` on pinned cores. Bound the accepted queries' median by a multiple of that at 2 a second. Require 99% of the other users' queries, not half | Late queries while the nodes are cold. The scripts `load-costly-join-burst`, `load-large-document-burst` and `load-cold-keyed-queries` have such bounds, but CI runs none of them |
| `PromiseChecker` accepts any reason at a stalled pod, and during a server's outage and the next 10 s | In `FaultInjector` and for `isStalled`, allow only `TIMEOUT`, `UNREACHABLE`, `POD_UNAVAILABLE` and `DEADLINE`. After an outage, allow only `POD_UNAVAILABLE`, for 5 s plus the fetch timeout, as `EntryVerifier` does | `degraded` with `pod_rate_limit`, where unanswered requests hold the permits, and with `timeout` just after an outage. Today even `parse_error` passes there |
| `PromiseChecker` always accepts `deadline` at a hot pod | Remove `DEADLINE` from `isSaturation` | `degraded` for a request that was queued but not shed in time |
| `LateRenewalTest` allows a removal at 800 ms | Use 800 ms, not 600, in `shortDelaysUnderOutdatedViewRemoveNoMember` | The layout version changes, since a rejected renewal doubles the silence. That costs a handover and no data. [The fix was rejected](../cluster-simulation.md#delays-under-an-outdated-view) for its writes |
| `HotPodTest` ignores the refusals of its first round at 1,000 a second | Pass that round to `assertServedWithoutRefusal`, with the default warm-up | `busy` from cold JVMs |
| Fault tests run without the default warm-up and the optimizing compiler, at 2 queries a second, with one token per viewer | Remove `--warm-up=0s` and `-XX:TieredStopAtLevel=1` from the system tests' `TestCluster`, and `--warm-up=8s` from `VirtualNetwork`. Set `FaultRun.QUERIES_PER_SECOND` to 4. Mint a token per call | Possibly `timeout` for the hub's profile on a starved node, which [stopped when the compiler was dropped](../fault-testing.md). Each start takes up to 20 s longer |
| `LargeDocumentTest` also repeats a lone query after `busy` | Call `submitQuery` in `readsJsonLdOfThirtyMegabytes` and `readsManyTurtleDocumentsOfTwoMegabytes` | Probably none, unless the previous test has left work. The repetition can hide [an idle node that stays `busy`](../bugs/idle-cluster-stays-busy.md) for a while |
| `FaultRun` verifies only accepted queries | Bound the share that is refused | `busy` just after a node's loss or cold start |
| `PodSaturation` does not show saturation during a fault | Take the maximum only over the requests between the fault and the recovery | Short scenarios, in which a handover leaves only three permits |
| CI runs simulation seeds 0-199, and 0-29 of each compound fault | Run `ClusterSimulationTest` with `-Dltq.firstSeed=200 -Dltq.seedCount=800`. The journal has no such run since 0.2.0 | Unknown. A change of timing has since exposed [a real bug](../bugs/retransmission-after-handover.md) and [a gap in the simulated TCP](fixes.md) |
| Tests skip without namespaces, `/dev/net/tun`, libfaketime or the public data sets | Let `.ci/run` fail on any skip in the Surefire reports that a list does not name | None on a complete machine. CI installs libfaketime, but checks none of the others |
| `ClusterAdmissionTest` gives a greedy user 40% | Lower the bound to `0.35 * CAPACITY` | It got 39% in 0.2.0. The other users' bounds are unchanged, so no promise depends on it |
| `AdmissionPolicyTest`, a burst of new deep templates | Assert again that one or two tickets are not `isThrottled(9_000)` | Fails if three or four are admitted. The total fell from 10-50 to 2-4 |
| `AdmissionPolicyTest.refusesComputationWhileRunningQueriesExceedTheirEstimates` | Add the case `"50, false"` again | None: since [the limit on computing queries](../bugs/overload-degrades-accepted-queries.md), two of 50 ms are `isContended` |
| `BodyBacklogTest.fetchesAllBodiesFromServerThatLimitsStreamResets` | Add `assertThat(server.calls).hasSizeLessThan(2 * DOCUMENT_COUNT)` | None: at most 2,591 requests were measured for 2,048 documents |
| `TurtleFuzzTest.agreesWithJenaOnValidDocuments` | 3,000 seeds, not 2,000 | None |

## Unexplained failures and gaps

| Subject | State |
| --- | --- |
| `HotPodTest` under load | Unchanged, and it still fails on shared cores. The known cause is that tasks wait for a core, so admission refuses as it should. CI runs the system tests alone. Nothing separates that cause from a slower node |
| `blamesNoPodForDelaysOverHttp1` | Unchanged, and the cause is not proven. Only [a stall of the simulator](../fetch-timeouts.md) reproduced it. A second candidate is now fixed: the simulator could close an idle HTTP/1.1 connection before it had sent the last response |
| The simulation omits the HTTP API, TLS, DNS, ZooKeeper and BookKeeper | Unchanged. Only the fault tests and the scripts on real processes cover them |
| `VolatileDisk` reverts no directory operation | Unchanged, so a missing sync of a directory fails no test |
| `AcceptQueueMonitor`'s constants, and the four classes for congestion | The load experiment was not repeated. A test of a server at its connection limit [found a bug](../bugs/idle-connections-starve-server.md) |
| `SoakTest` detects only leaks from 30 KB per query | Unchanged |

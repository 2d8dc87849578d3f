# The tests that were weakened before 0.3.0

An independent review, run by a model, compared each with the code at 9a765811. It only read: **every expected failure under
"Still owed" is a prediction.** The rows with measurements are from later runs. [test-review.md](../test-review.md) has the history, and [changed-tests.md](../bugs/changed-tests.md) the changes of 0.3.0.

## Restored

| Test | Strict form |
| --- | --- |
| `PromiseChecker`, the pod limit | 10 requests in any second, without an allowance for standby permits. [The bug that it hid](../bugs/paused-server-owner-changes.md) is fixed |
| `AdmissionPolicyTest.doesNotTakeAStarvedQueryForASmallOne` | Present, and unchanged since 0.2.0 |
| `LinkExplosionTest` | `endsFiftyQueriesThroughTheHubWithinTheirBudgets` runs without the earlier homepages. Only the test that allows no `busy` has them |
| `ShardBalancingTest`, the upper bounds | 23% and 21% |
| `PromiseChecker`, the reasons at a stalled pod and in an outage | Only `timeout`, `unreachable`, `pod_unavailable` and `deadline`, where any had passed. After an outage, only `pod_unavailable`, for 8 s instead of 10. Any `deadline` needs a query that lasted its timeout. In 1,120 runs (seeds 0-999, and 30 of each compound fault), this added one failure: seed 107, which is still owed. The predicted `pod_rate_limit` never occurred. Seeds 200-999 pass in this form at 6f7a26f4 |
| `LargeDocumentTest`, the two lone queries | Submitted once. Of 16 such queries that followed each other without a pause, on shared cores, none was refused |
| `AdmissionPolicyTest.refusesComputationWhileRunningQueriesExceedTheirEstimates` | The case of 50 ms is back, and passes |
| `BodyBacklogTest.fetchesAllBodiesFromServerThatLimitsStreamResets` | Fewer than 4,096 requests for 2,048 documents. Five runs, two of them on one shared core, made 2,367 to 2,547 |
| `TurtleFuzzTest.agreesWithJenaOnValidDocuments` | 3,000 seeds, which pass |
| `FailingProviderTest.skipsPodsOfSilentServerUntilItReacts` | The first query that starts after 5.5 s of silence is skipped, where 0bfd160c accepted any within 30 s. Its timeout is 3 s again: with 1 s, one event loop had not detected the silence in one of three runs. HTTP/1.1, which the old form lacked, gets 3 s more, since its silence counts from the first timeout. That commit's order of responses is the harder one |
| `DirectOriginTest.countsFromResponseToLaterRequestOnlyAtDirectHttp2Origin` | The exact count instead of `>= 11`: 20 at a direct origin, which 4af6c9f5 made free its ten permits together, and otherwise 11. The server's handler slows the clock, so no poll races with it |
| `SettledEventTest.waitsForChangedDocument` | 1,510 to 1,600 ms again. The 2,510 came from the simulated web, which did not join the second request as an owner does. It sets `settleMs` to 50, since the other requests now start 1 s later |
| `RefreshTest.readsChangedDocumentInAnySpellingWithoutPrevious` | The exact list instead of `endsWith`. It has one more entry than before 8aa2276e: a changed URL is requested at once, in its own spelling |
| `VisitChainTest` | Its visits before and after the crash do not retry after `busy`, which f688cc9e had allowed for 90 s because cold nodes on two shared cores rightly refused 1 to 3 of 6. A further round of visits warms each node first; it alone retries, and its answers are verified too. Seven of seven runs on two shared cores passed |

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
| `ShardBalancingTest` since 3d18d3ac: a saturated member keeps 11-14%, not 5-11%, and utilizations need not become equal | Both asserted [equal utilization](../shard-balancing.md#only-when-a-node-falls-behind), whose handovers made queries late on 20 machines. The member must still have no delay after 40 s, the new interval is narrower, and members that keep up may now move no shard at all |
| `WarmUpTest`, 120 s instead of 60 | It is another test, with two whole nodes, and the limit only detects a hang |
| `PromiseChecker` accepts `deadline` at a hot pod | Without any fault, 29 of 30 seeds have one. [A short queue is never shed](../hot-pods.md#shedding), so a link that is found late can outlast the deadline. The pod limit is the cause, and the contract's `deadline` describes it. The manual had omitted this case |
| `ClusterAdmissionTest` gives a greedy user 40%, not 35% | It gets 37.4%, beside 70% for the others. `CAPACITY` is no hard limit: 0.03% of the others' queries are refused, and the p99 latency ratios are 1.35 and 1.34 against the bound of 1.5. The test now also bounds the greedy user's latency, which is what promise 5 protects |
| `AdmissionPolicyTest`, a burst of new deep templates | Three are admitted, and none is throttled at 9,000 URLs, where the old form allowed two. It belonged to a design that admitted 10-50 and throttled the rest. Promise 5 prefers refusal, and 9,000 URLs are one homepage. The test now asserts that none is throttled at that size, and all are beyond 25,000 |

## Still owed

Worst first. None of these changed in 0.3.0.

| Test | Change that restores it | Expected failure |
| --- | --- | --- |
| `FaultInjector` omits overlapping network faults | Remove the check of `nextNetworkFaultNanos`, and raise `MAX_DELAY_MILLIS` above the arrival bound | `pod limit`, by a retransmission that is also delayed. [The guarantees](../../docs/guarantees.md#what-the-pod-limit-assumes) exclude that by an assumption |
| `FaultInjector` ends faults after 10 s | Add a compound fault that pauses a server for 150 s | `pod limit`, with up to 20 requests at once. Excluded in the same way |
| `OverloadTest` asserts no latency, and leaves the CPU unsaturated | Drop `--target-utilization=0.25` on pinned cores. Bound the accepted queries' median by a multiple of that at 2 a second. Require 99% of the other users' queries, not half | Late queries while the nodes are cold. The scripts `load-costly-join-burst`, `load-large-document-burst` and `load-cold-keyed-queries` have such bounds, but CI runs none of them |
| `PromiseChecker` accepts `timeout` for 8 s after an outage if a node's route to the pods is slow meanwhile | Remove that case from `mayOutlastOutage` | Measured: in seed 107 at 9518134a, a server's isolation ended at 16.3 s, and a node's packets were delayed by 2.8 s from 18.0 s on. Four queries that began from 16.7 to 19.7 s got "No connection". Probably no attempt completed between the two faults; that is not traced |
| `LateRenewalTest` allows a removal at 800 ms | Use 800 ms, not 600, in `shortDelaysUnderOutdatedViewRemoveNoMember` | The layout version changes, since a rejected renewal doubles the silence. That costs a handover and no data. [The fix was rejected](../cluster-simulation.md#delays-under-an-outdated-view) for its writes |
| `HotPodTest` ignores the refusals of its first round at 1,000 a second | Pass that round to `assertServedWithoutRefusal`, with the default warm-up | `busy` from cold JVMs |
| Fault tests run without the default warm-up and the optimizing compiler, at 2 queries a second, with one token per viewer | Remove `--warm-up=0s` and `-XX:TieredStopAtLevel=1` from the system tests' `TestCluster`, and `--warm-up=8s` from `VirtualNetwork`. Set `FaultRun.QUERIES_PER_SECOND` to 4. Mint a token per call | Possibly `timeout` for the hub's profile on a starved node, which [stopped when the compiler was dropped](../fault-testing.md). Each start takes up to 20 s longer |
| `FaultRun` verifies only accepted queries | Bound the share that is refused | `busy` just after a node's loss or cold start |
| `PodSaturation` does not show saturation during a fault | Take the maximum only over the requests between the fault and the recovery | Short scenarios, in which a handover leaves only three permits |
| Tests skip without namespaces, `/dev/net/tun`, libfaketime or the public data sets | Let `.ci/run` fail on any skip in the Surefire reports that a list does not name | None on a complete machine. CI installs libfaketime, but checks none of the others |

## Changed since 0.3.0

A model that did not write these changes reviewed them by reading.

| Test | What it no longer checks | To restore |
| --- | --- | --- |
| `PromiseChecker` | A `deadline` below a document whose server was down for 7 s of the query; see [the bug](../bugs/slow-server-extends-deadline.md) | Nothing: such an outage no longer extends the deadline |
| `SuspendedServerTest.retriesTheOnlyPodOfAnOriginAfterItsStall` | Recovery after ten unanswered requests at an origin that is not direct | Test its bound of two minutes on a simulated clock |

## Unexplained failures and gaps

| Subject | State |
| --- | --- |
| `HotPodTest` under load | Unchanged, and it still fails on shared cores. The known cause is that tasks wait for a core, so admission refuses as it should. CI runs the system tests alone. Nothing separates that cause from a slower node |
| `blamesNoPodForDelaysOverHttp1` | Unchanged, and the cause is not proven. Only [a stall of the simulator](../fetch-timeouts.md) reproduced it. A second candidate is now fixed: [the simulator could close an idle HTTP/1.1 connection](../bugs/simulator-idle-close-cuts-response.md) before it had sent the last response |
| The simulation omits the HTTP API, TLS, DNS, ZooKeeper and BookKeeper | Unchanged. Only the fault tests and the scripts on real processes cover them |
| `VolatileDisk` reverts no directory operation | Unchanged, so a missing sync of a directory fails no test |
| `AcceptQueueMonitor`'s constants, and the four classes for congestion | The load experiment was not repeated. A test of a server at its connection limit [found a bug](../bugs/idle-connections-starve-server.md) |
| `SoakTest` detects only leaks from 30 KB per query | Unchanged |

## `HotPodTest` runs alone
At 11fc7a7b, one query of its last round listed the celebrity's profile as `timeout`. Two other system tests ran beside it, the load average was near 60, and a minute later the host took 37% of the machine's time.
The simulator shares the test's JVM, so it may really have been silent for 3 s; that was not established. CI now runs this test after the others. Its assertions and load are unchanged.

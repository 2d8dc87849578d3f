# The tests that changed after 0.1.0

A test that changes together with the code can hide a regression. So a model that wrote none of the changes compared each
modified or deleted test with its version in 0.1.0:

```sh
git diff --diff-filter=MD b6aaae6 -- '*src/test*' clients
```

Changes that only add cases or follow a new signature are not listed.

## Weaker, and restored

| Test | What was lost | Now |
| --- | --- | --- |
| `DiskFaultTest`, `ProcessFaultTest` | A claim after a restart was repeated after any failure. Only `unavailable` is [specified](../docs/operations/failures.md#a-node-fails); a client gives up at a transient `query_not_found` | `awaitClaim` repeats only `unavailable`. The records are compared as before |
| `AdmissionPolicyTest.refusesOnLagOrMemoryUnlessNoQueryRuns` | It took nine samples in both cases, although only delay is filtered | Memory refuses after one sample again |
| The overload simulations, now in `ClusterAdmissionTest` | None ran with the default targets, and none overloaded three or six nodes | `defaultTargetsKeepThroughputAndBoundLatencyUnderOverload` |

The other simulations use a target delay of 10 ms and require a p99 latency ratio below 1.5. The default of 20 ms does not
always meet that in the model, so the added test requires a ratio below 2:

| Nodes | At twice the capacity | At ten times |
| --- | --- | --- |
| 1 (not in the test) | 2.36 | 2.26 |
| 3 | 1.72 | 1.82 |
| 6 | 1.63 | 1.58 |
| 60 | 1.57 | 1.44 |

## Looser, following a documented change of behavior

| Test | Change | Cause |
| --- | --- | --- |
| `PartitionDetectorTest` | An isolated node abandons its queries after 5 s, not 2 s. The value is still exact | A deliberate change of `PartitionDetector` |
| `MembershipProtocolTest`, failover | Three permits return up to 250 ms sooner, and the others 3 s later. Both stages are asserted | The [arrival bound](../docs/guarantees.md#what-the-pod-limit-assumes) is 3 s, not 0.5 s |
| `MembershipProtocolTest`, join and drain | Below half rate for 225 ms, not 150 ms; longer waits for permits | Still one renewal interval plus 25 ms, with a lease of 800 ms |
| `SimulatedSender` | At most seven requests in transit by default, but each for up to 3 s | `StandbyPermitTest` holds the real limiter to the same contract |
| Two tests of standby nodes | Deleted | A successor holds no permit in advance any more |
| `OverloadCompensatorTest` | Deleted, with the cap of two timeouts on a deadline's extension | [Deadlines](fault-delay.md) now slow down but never stop; see `OverloadClockTest` and `RegulatedSessionTest` |
| The burst at one node | Up to 3.5 s of work, not 3 s | A single node's bucket is 3 s, not 2.25 s |
| `EntryVerifier`, which the fault tests use | A request may arrive 15 s later, but never after its query's end | [Fetch timeouts](fetch-timeouts.md) exclude network delay |

## As strict or stricter

| Test | Why |
| --- | --- |
| `TraversalBudgetTest.hubQueriesTakeTurnsWithoutLosingTime` | It required one query to hold half the memory. It now requires that only one has rows, and bounds each other's memory. The time limits are the same |
| `RetentionTest` | It advances the cluster clock to the same two instants, before and after the retention period |
| `QueryRoutingTest` | A lost node's query must now expire on time. The new poll waits for admission's next sample of its peers; the executor is asserted as before |
| `RandomFaultTest` | Same seeds and faults. A settled cluster must have all ten permits; three seeds in four still use the default standby permits |
| `LoadReportTest` | The choice of a peer moved to `ClusterAdmissionTest.runsFewerQueriesOnASlowMachine` |
| `PodLimitTest`, `SharingTest` | Only new cases |
| The system fault tests | They run with the default timeouts, not twice those. One query of `IsolationTest` keeps its 20 s |

## The tests that changed after 0fb022c

The method was the same.

| Test | Change | Verdict |
| --- | --- | --- |
| `AdmissionPolicyTest.doesNotTakeAStarvedQueryForASmallOne` | Deleted with its behavior. A saturated node of two cores then admitted 3,334 queries of a template whose size was unknown | Both restored |
| `LinkExplosionTest` | It ran each homepage on each node first, and then allowed no `busy`. That changes a fault test's workload | The original is restored beside it. Each test has its own cluster |
| `ClusterAdmissionTest.defaultTargets...` | With a target delay of 4 ms, a node must accept 3.33 queries a second, not 4.85, at a p99 latency ratio below 1.5, not 2 | Justified: the model gives 3.52-3.71 at 1.13-1.19, where 20 ms gives 5.94-6.00 at 1.51-1.78, beyond the latency bound. The old bounds are restored for 20 ms, which is the upgrade step |
| `ClusterFetcherTest.boundsOpenRequestsAtOwnerAndAnswersAll` | A connection has no cap of 65,536 requests; the owner must report that it is full | Follows the [new window](peer-transport.md). The count is still exact |
| `RegulatedSessionTest` | Other amounts of work fill the 10 s | They follow from the throttle's burst and from charging URLs at discovery. The tolerance is the same |
| The bursts of computing queries in `AdmissionPolicyTest` | Fewer may be admitted | Stricter. A new test bounds the sustained rate from below |
| `AuthenticatorTest` | A plain HTTP issuer beyond loopback may not name any audience | Stricter |
| `PacketDelayTest`, `ResumeTest` | The assertion on the pod limit moved to `PromiseAssertions` | As strict: no excess request |
| `FullDiskTest`, `StragglerTest`, `HotPodTest` | Shared fixtures, new cases and assertions | As strict or stricter |

`EvaluatorPropertyTest` was also run for over 24,000 other seeds, with a generator that made 30% of the group elements closures and 10% equality
filters. It found no difference from ARQ.

## The tests that changed after 4f22e27

| Test | Change | Verdict |
| --- | --- | --- |
| `HotPodTest` | Its rounds must reach their rate without `busy`, which is new. But the verifier saw only every tenth query | The two original, fully verified loads are restored before the rounds. Unsampled queries are checked for leaks and their lifecycle. Only `busy` or a missed rate repeats a round; a broken promise fails at once |
| `BatchingTest` | Fewer than 25 records, not 20; a row waits at most 55 ms, not 70 | Follows the [shorter interval](row-latency.md), which raised the count from 13 to 21. Halving it again gives 28, and fails |
| `SimulatedPods` | After a change of policy, a resubmitted waiter is recorded instead of sent | As strict: the older tests change the policy only while nothing waits |
| `IsolationTest`, `LimitTest`, `ClockJumpTest`, `PromiseAssertions` | An empty list of violations or accepted queries fails | As strict or stricter |
| `QueryVerifierTest`, `ComplexityTest`, `ResultWriterTest` | New cases; the old ones keep their bounds | Stricter |
| `NodeFailureTest` | One test is renamed | The same body |

The new `AcceptQueueTest` passed ten of ten runs on two cores. Without its commit's change to the fetcher, it failed three of three with `timeout`.

`EvaluatorPropertyTest` ran for 20,000 other seeds, with over a quarter of the group elements `EXISTS` and a fifth of the conditions `IN` or `NOT IN`.
It found no difference from ARQ.

## The tests that changed after 9fb59e6

None lost strictness. `SparqlProtocolTest` and `DirectoryPodsTest` follow intended changes with exact assertions, and the rest gained cases or a parameter.
From the code, `PodSaturation`'s new assertion could fail by chance: a short scenario can end while the handovers of the cluster's start
still halve the permits. Its clients now run until a pod is saturated. The maximum is never reset, so it does not show that a pod was
saturated during a fault.

The running extremum agreed with ARQ and with the general plan on 6,788 queries of a wider generator, 2,715 of which used it. They had variable predicates, nested
`EXISTS`, `BIND`, `||`, NaN and signed zeros. The invariant of `OrderedDomains` held for all triples of 1,007 boundary literals.

Of 101,060 terms written as TSV, Jena could not read ten. Nine were ill-formed doubles such as `e1`, which are now quoted. The other is an IRI with a space.

## The tests that changed after f72c94a

[The independent check](independent-check.md#feeds-keys-and-sign-in) covers six more. Each lost assertion was put back and run against the current code.

| Test | Change | Verdict |
| --- | --- | --- |
| `ConnectionLimitTest` | It no longer required that the newest connection stays open, and it waited for each response of its burst | Both restored. The newest connection is opened after the burst, whose order the event loops do not keep |
| `IdempotencyTest` | Any `busy` passed. It holds a query on every node first, because an idle node refuses nothing | The cause of the refusal is asserted again. The rest is setup |
| `LimitTest` | Its burst of oversized queries repeats after `busy` | Justified, since admission precedes compilation. One query must now be refused at its first attempt too |
| `AdmissionPolicyTest.doesNotTakeAStarvedQueryForASmallOne` | The case of a saturated CPU without a queue was dropped with its behavior, for the second time | Both restored |
| `RegulatedSessionTest`, `DemandWorkloadTest` | An extension of 50 s, not 500 s; a timeout of 120 s, not the default | Restored; both pass |
| `ClusterAdmissionTest.givesAGreedyUser...` | The greedy user may get 40% of the capacity, not 35% | Justified: it gets 39%, and the bounds on the other users are the same |
| `AdmissionPolicyTest.refusesComputation...` | Two queries of 250 ms close admission, not two of 50 ms | Looser, following the rule that allows 0.4 s of computation per loop. The old case fails |
| `PromiseChecker` | Requests in a paused server's buffers were counted per sender | That hid a real excess, which is now fixed. It counts per pod again, and allows the standby permits only from the third owner within one pause |
| `HotPodTest` | No round is repeated, and one at 1,000 queries a second is a warm-up | Stricter, but it needs idle cores; see below |
| `MembershipProtocolTest` | The first permits return 0.3-0.4 s sooner, and the others one reduced lease later | Follows the protocol; both stages are still bounded |
| `IdempotencyTest`, `DpopSignInTest` | They wait until the registrars have imported their keys before one becomes unreachable | Follows the rule that a registrar abstains until then. New cases cover joins without that wait |
| The same two, with joining nodes | One key at two nodes that no other node knows yet, instead of twenty keys after a join | As strict: the imports now certainly come after the key's use |
| `QueryRoutingTest.reportsTheTimeLost...` | It failed once on `"parsers":0`. A cause below 1 ms is now omitted, and the test allows a longer real wait for a thread | As strict, by a second reader: `cluster` is exactly 2,000 ms, `parsers` is the only other cause allowed, and it bounds the total. Without it, the total may be 1 ms more, for rounding |
| `ShardBalancingTest` (d1c615d) | A slow node keeps 5-11% of the shards, not 8-11%, and the others up to 25%, not 23%. After its recovery all have 15-22%, not 19-21% | Looser, by a second reader. The slow node has 7% and then 16%, so the old lower bounds fail; that follows [the new rule](shard-balancing.md). The others have 22-23% and then 20-21%, so the upper bounds need not have changed. The checks of permits and of unmoved shards remain, and two are new |
| `KeyRegistryTest` | After three nodes fail, an unaffected key is bound, where a proof was spent | Follows the stricter rule for old proofs, which has its own case |
| `QueryRoutingTest`, `BindingStorageTest`, `LargeDocumentTest`, `NodeFailureTest`, `PacketDelayTest`, `RestartTest` | New signatures and cases | As strict or stricter |

`SharingTest.fetchesPopularDocumentOncePerLifetimeOnBusyNode` had failed once. A URL's hash code included an enum's, which varies by process, and so did
the collisions in `UrlHistory`. With 60 random values in its place the test failed 9 times, and with the constant never.

A full run at 4ded3c8, on a machine with a load average of up to 100, failed two tests. Both were defects of the system:
`PartitionTest` found [starvation at a saturated pod](permit-order.md#starvation-by-repeated-reads), and `ExhaustionTest` an
[`OutOfMemoryError`](request-expansion.md#evicted-bodies-still-filled-the-heap).

**Open: `HotPodTest` measures the machine.** Its last round must accept 1,000 queries a second without `busy`. It passed in that run, and failed in two later ones
with 9-51% refused. In the second of those, 50 to 200 threads were runnable on 32 cores, tasks waited up to 36 ms for a query loop in those rounds, and admission shrank its window
as it should. No promise was broken, and a fourth run passed at a load average of about 30. The test is unchanged.

The upper bounds of `ShardBalancingTest` are as they were again.

## The tests that changed from 40b3a2b to 6a3b17e

| Commit | Change | Verdict |
| --- | --- | --- |
| c4b3f62 | One case of `BodyBacklogTest` runs without the server's limit on stream resets | Justified. In 11 repetitions, early retries occurred in exactly the 8 with a closed connection. With retries that do not wait for a window, it still fails on both protocols. The new case with a limit omits the bound of two requests per document, which would hold: at most 2,591 for 2,048 |
| c012f54 | `LateRenewalTest` waits for the last view before its delays, and has 20 seeds instead of one | Same assertions, narrower scenario: short delays of a node with an outdated view can remove it, and this test no longer covers that. Judged by reading |
| 0bc1365 | `ExhaustionTest` requires that every homepage is accepted | Stricter |
| 1c085b8, 8aef391 | `KeyRegistryTest` waits until the members are the first stored list; new cases | Stricter. `TestCluster` and `SimulatedNode` stub the new condition of readiness |
| 86df8e1 | `SimulatedSender` takes its bound on requests in transit from the grant | Follows the protocol; no assertion changed |
| 3c41d60, cf9e5f1 | `FailoverBenchmark` pauses a node for 10 s instead of 60 s | Not a test, but its figures for pauses now describe another fault |
| 4660dc1, 6917659, 296eefb, 6c02ceb, f94cd5b, 8a981f5, 522174d, 0971fe5, 8c6d733, eaaf374, b4fc7dd, 9afe287 | New cases, parameters and signatures | As strict or stricter. The last four were judged by their combined difference, which only adds lines |

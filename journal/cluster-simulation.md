# Simulating the whole cluster

## Problem
The separate simulations replace the HTTP transport, where every [violation of the pod limit](pod-permits.md) arose. Tests with
real processes reach that code, but cannot repeat a failure.

## Design
`ClusterSimulationTest` runs three to five nodes, two or six pod servers (half HTTP/1.1, half HTTP/2) and about 240 clients on one thread, through 30 s
of load and overlapping faults. The engine, fetcher, HTTP client, peer transport, membership, admission and query directory are the
production classes. TCP is a model with a congestion window, retransmission, `TCP_USER_TIMEOUT` and buffers that outlive a reset.
ZooKeeper and BookKeeper are in-memory stores across the simulated network. The HTTP API, TLS and DNS are left out.

Sockets come from the event loops (`SocketFactory`, `TcpControl`), so no constructor of the fetcher changed. Equal traces also needed
ordered sets instead of identity hashes, ids per node instead of per JVM, and no cache maintenance on a shared pool. Owners report their
occupancy relative to `Runtime.maxMemory()`, so a trace depends on the heap size. Under the parallel collector, traces differed.

No older simulation is wholly replaced. A task is atomic here, so only `RandomFaultTest` pauses between a permit check and its write.

## Covering a busy node
The simulation first assembled its node by hand, without the credential layer or separate peer loops, and its peak demand of 1,572 documents a second was
below the thresholds of selective caching and origin spreading. Most of the code that runs at full load was therefore never simulated.
More load would have cost minutes per seed. Instead the node is now `EngineLayer` on `EngineThreads`' layout, and a seed sets each of the three `DemandThresholds` to
its default, to 0, or to a value that the load crosses in both directions. A low threshold alone did not suffice for spreading: with two origins, pods are hashed to the
loops from the start. Half of the seeds therefore have six servers.

| Seeds 0 to 11 of `keepsPromises`, with temporary counters | Before | After |
| --- | --- | --- |
| Ticks that batch | 1,041 of 304,689 (0.3%) | 904,155 of 1,038,893 (87%; a batching loop also ticks more often) |
| Responses that selective caching did not store | 0 | 24,743 |
| Origins spread | 0 | 88 |

Seed numbers below refer to the code of their time, since any new draw changes every later one.

## Defects put back
Each was put back alone, and seeds ran from 0 until the pod limit broke.

| Defect | Seeds until found |
| --- | --- |
| The successor waits 500 ms for stray requests | 1 |
| No `TCP_USER_TIMEOUT` | 4 |
| A reset request frees its permit although the server has not read | 7 |
| No limit of 7 unanswered requests | 10 |

The other five broke no promise in about 160 seeds each. The guess that the congestion window needs more load was wrong: each needs
faults in a particular order, which independent draws almost never give. With those compound faults, over seeds 0 to 29:

| Defect | Compound fault | Violation | Seeds |
| --- | --- | --- | --- |
| An unacknowledged request keeps its permit for 0.5 s | A route drops packets, and then delays them so that later ones overtake | Pod limit | 21, from seed 0 |
| No `SO_LINGER` of 0 | The same, with a kill during the loss | Pod limit | 0 and 9 |
| Requests wait behind the congestion window | A delay grows in two steps, so that TCP adapts, and the node is paused | Pod limit | 14; the run was cut short |
| Stalls count on the running clock | A server leaves requests unanswered, and then all nodes pause for 10-20 s | `timeout` of working pods | 11 and 12 |
| `pod_unavailable` does not expire in real time | The same | A recovered pod is skipped | 15 and 22 |

Without a defect, all 90 pass. A kill at the end of the loss did not expose `SO_LINGER`; it now comes up to 2 s before.

## Defects found
**Working pods timed out after a node's partition,** in 6 of the first 200 seeds. The two that were examined used HTTP/1.1. A server
retransmits a lost response with exponential backoff, so it arrives seconds after the path works again, while a keepalive probe is
answered at once. Such a request is now repeated if the node lacked its lease while it was open. A stalled HTTP/1.1 pod therefore costs
a second timeout after a lease loss, [unless all peers respond](failover.md#an-election). After the change, seeds 0 to 799 passed, including one that had skipped documents at its deadline.

**A paused server and a change of owner together exceeded the limit,** in 2 of 20 seeds. The server read the requests of both
owners at once. The checker first counted such requests per sender; since [the fix](permit-handover.md#a-paused-server) it counts per pod.

**A slow node skipped a working pod,** in 1 of 200 seeds. Its packets to the pods were delayed by 2.3 s, and it began a read probe
0.5 s after it had begun to count that probe's silence. The silence now starts with the probe. Another seed, with a delay of 2.8 s, showed that
a probe was replaced after 3 s although 3.2 s of silence are tolerated, so that a round trip between the two never counted. Both are now 3.2 s.

A delay of 2.2 s only between one owner and the pods made a query reach its deadline. The node cannot tell that from slow pods, and the
label is right, so the checker allows `deadline` there.

### Seeds 200 to 999
Three failed at 72c6b3f, and seed 437 at 40b3a2b. All listed working pods as failed. Any change of timing makes such a seed pass, so
each has a case in `RouteFaultTest`, which failed before its fix.

| Seed | Cause | Fix |
| --- | --- | --- |
| 347 | A handshake of 2.8 s then waited 0.5 s in a slow loop's queue, which timers overtake. Netty polls between timers, so this is probably rarer on real nodes | Every silence ends at the last tick whose events have been handled |
| 437 | `TCP_USER_TIMEOUT` ended a connection during the HTTP/2 preface, which counted as a refusal | It bounds requests, so it is set when the connection is ready |
| 728 | After a partition, new HTTP/2 responses waited behind one that the server retransmitted seconds later | A request is repeated if its connection has received nothing since the outage |
| 966 | A waiter used all retries in one delay, by joining three requests that were already in transit | Only a request that was written after the waiter joined uses a retry |

With those fixes and other timing, two of the first 500 seeds failed:

| Seed | Cause | Fix |
| --- | --- | --- |
| 131 | A read probe's SYN waited 0.4 s in a slow loop's queue, which counted as the server's silence | A step starts once its SYN is sent |
| 498 | **11 requests in a second.** An idle connection had kept a retransmission timeout of about 7 s from an earlier delay. `TCP_USER_TIMEOUT` counts from the first retransmission, so the kernel of a paused owner sent a lost request that late | A surplus connection with such a timeout is closed instead of used |

The second fix leaves a gap: on a route whose round trips are slow *now*, a loss together with a pause of the owner still exceeds the 3 s that the
pod limit assumes. Refusing such connections would make the route unusable. Afterwards, seeds 0 to 999 passed. Seeds 200 to 999 also pass on the code of 0.3.0, under its stricter checker.

**A paused executor skipped documents,** in 14 of the first 16 seeds with a pause of all nodes. A single paused node had hidden that, since its
clients resume elsewhere. The deadline's timer ran before anything had reported the pause. The time by which admission's sampler is overdue now
extends the deadline, whichever thread runs first.

## Delays under an outdated view
A rejected renewal doubles a node's silence. `LateRenewalTest` now changes the view just as each delay begins: 600 ms removes nobody, and 800 ms at most the
delayed node, which returns. An additional heartbeat beside each slow renewal would avoid that removal, but double the writes while the coordinators are slow.

## A body lost in a route change
After unrelated changes of timing, route changes with seeds 19 and 24 listed working pods as `timeout`. The heads of their HTTP/1.1 responses had arrived just before the loss, and a keepalive probe
succeeded before the server repeated the body. The node kept its lease, so it saw no outage of its own. A response that has begun is now also requested again if TCP has meanwhile given up on another connection to its origin.

A later change of timing gave the same result in 2 of 199 seeds, where that origin had no other connection that failed. A failed connection to any origin
now counts, which fixed the seed that was repeated. If no connection of the event loop fails, such a body is still listed as `timeout`. Repeating every begun response once would
close that gap, but double the timeout of each pod that stalls in mid-body, and was not tried.

## Traces that differed between processes
`producesSameTraceForSameSeed` compares runs in one JVM, so it misses what is drawn once per process. At c9ddef09, each of seeds 0 to 3 had two traces in two JVMs.

| Cause | Fix |
| --- | --- |
| `HotDocumentCache` indexed its slots by the identity hash of a `PredicateSet`. Found by reading; its effect alone was not measured | The hash is that of the predicates |
| Admission probed its executors in the order of a `Map.of`, which each JVM salts | An ordered map |

The second was found by printing every socket write and the stack of every `execute`, and comparing two JVMs. Seed 3 had exactly two traces, which did not follow
`-XX:hashCode`. That points to `Map.of` or `Set.of`. The secret of `KeyedHash` and the prefix of `Placeholders` were wrong guesses.
Afterwards, seeds 0 to 40 each had one trace in two or three JVMs, one of them with random identity hashes.

Seeds 0 to 999 pass on the code of 0.4.0. Seeds 0 to 999 passed at a8209f03, and 0 to 199 again with [the fix for seed 100](bugs/returned-request-lost-its-wait.md). Two failures of earlier, unrepeatable traces were not traced:
seed 71 (`timeout` just after a server's isolation, which matches [a fixed bug](bugs/timeout-after-path-recovery.md)) and seed 25 (`deadline` below a document whose server was isolated for 8.5 s,
with a node killed 1.2 s after the deadline).

## How often a fresh seed fails
Any change of timing gives every seed a new trace, so a cause that affects one seed in a thousand fails about one run in five of the 200 seeds. At 1eaaf36c, four in a thousand failed.
Eight causes were then fixed: [one after a pause](bugs/pod-skipped-after-node-pause.md), [those four](bugs/documents-lost-to-node-faults.md), [a stale refusal](bugs/stale-refusal-fails-later-query.md)
and [two after a route change](bugs/timeouts-after-route-change.md). Neither the checker nor the model of TCP was changed.

| Code | Independent faults | Two at a time | Route change | Pause on a slow route | Cluster pause | Paused server | Direct origins |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With the first five or six fixes | 1 of about 975 | 0 of 400 | 2 of 230 | 0 of 230 | 0 of 230 | 0 of 230 | 0 of 30 |
| 555b35ed, with all | 0 of 700 | | 0 of 400 (just before its rebase) | 0 of 30 | 0 of 30 | 0 of 4 | 0 of 206 |
| e1e2f1af | 0 of 500 | 0 of 300 | 0 of 30 | 0 of 30 | 0 of 30 | 0 of 4 | 0 of 6 |

Six cores run about one seed a second, and a profile shows no method above 4%. Calling `injectFault` twice was expected to find failures sooner, and found none.

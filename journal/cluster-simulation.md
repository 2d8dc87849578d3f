# Simulating the whole cluster

## Problem
The separate simulations replace the HTTP transport, where every [violation of the pod limit](pod-permits.md) arose. Tests with
real processes reach that code, but cannot repeat a failure.

## Design
`ClusterSimulationTest` runs three to five nodes, an HTTP/1.1 and an HTTP/2 pod server and about 240 clients on one thread, through 30 s
of load and overlapping faults. The engine, fetcher, HTTP client, peer transport, membership, admission and query directory are the
production classes. TCP is a model with a congestion window, retransmission, `TCP_USER_TIMEOUT` and buffers that outlive a reset.
ZooKeeper and BookKeeper are in-memory stores across the simulated network. The HTTP API, TLS and DNS are left out.

Sockets come from the event loops (`SocketFactory`, `TcpControl`), so no constructor of the fetcher changed. Equal traces also needed
ordered sets instead of identity hashes, ids per node instead of per JVM, and no cache maintenance on a shared pool. Owners report their
occupancy relative to `Runtime.maxMemory()`, so a trace depends on the heap size. Under the parallel collector, traces differed.

No older simulation is wholly replaced. A task is atomic here, so only `RandomFaultTest` pauses between a permit check and its write.

## Defects put back
Each was put back alone, and seeds ran from 0 until the pod limit broke.

| Defect | Seeds until found |
| --- | --- |
| The successor waits 500 ms for stray requests | 1 |
| No `TCP_USER_TIMEOUT` | 4 |
| A reset request frees its permit although the server has not read | 7 |
| No limit of 7 unanswered requests | 10 |
| Requests wait behind the congestion window | **Not in 157** |
| An unacknowledged request keeps its permit for 0.5 s | **Not in 161** |
| No `SO_LINGER` of 0 | **Not in 161** |
| Stalls count on the running clock | **Not in 159** |
| `pod_unavailable` does not expire in real time | **Not in 160** |

The last five broke no other promise either. The window probably needs more requests per connection than this workload has. Later rules
probably cover the other four: read evidence, the user timeout, and a round trip before each timeout. Neither guess was tested.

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

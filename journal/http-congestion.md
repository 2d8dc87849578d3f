# HTTP/1.1 under congestion

## Problem
After packet delays of 1.2-1.5 s for 2 s, the coverage of six nodes fell to 17-33% and had not recovered 10 s later. With the
[relay and load](fetch-timeouts.md#method) of the timeout experiments, one fetcher shows the same. Three mechanisms add up:

1. `TCP_USER_TIMEOUT` of 300 ms reset every connection that had a request in the network. A reset recalls no queued packet, and it
   loses the response that would have freed the permit.
2. Plain connection attempts are replaced after as little as 50 ms, and 64 origins could each have 128 in progress.
3. The backlog opened connections up to the descriptor limit. TCP controls congestion per connection, and so not at all here.

## Changes
`TCP_USER_TIMEOUT` is 2 s, the most that the [pod limit](pod-permits.md) allows. A loop's origins share 256 attempts. Connect times
are pure round trips, so `ConnectPacer` takes them as its signal: above twice the shortest plus 50 ms, a pool grows by 3% per round
trip. The changes were measured only together, with a delay of 1.5 s for 2 s, over the following 15 s:

| | Before (one run) | After (two runs) |
| --- | --- | --- |
| Documents of working pods missed | 16,222 | 34, 0 |
| Connections that TCP gave up | 4,897 | 0, 0 |
| Connection attempts (13,600 without the fault) | 42,681 | 16,186, 14,644 |
| Connections at the end (5,000 without the fault) | 17,218 | 7,787, 6,516 |
| Packet rate back to normal, after the fault's end | not in 12 s | 10 s, 7 s |

Most of that time goes into draining the backlog through a relay that has 40% to spare.

## The price: small listen backlogs
A server with a full accept queue drops the first request of a connection that the client takes for established. The short timeout
used to replace such a connection sooner. Cold bursts, three runs of both versions side by side:

| Server | Requests | Before, s | After, s |
| --- | --- | --- | --- |
| JDK `HttpServer` | 9,000 | 7.6-8.5, with 0-9 failures | 7.1-7.7 |
| Python `ThreadingHTTPServer`, HTTP/1.1 | 1,500 | 3.3-3.6 | 4.3-4.8 |
| the same, HTTP/1.0 | 1,500 | 10.4-17.0 | 10.5-11.8 |

The failures were exhausted retries. They ended with two more changes: a loss while the origin still answers uses up no retry, and
the retry of a stale connection keeps waiting for a new one when an attempt is replaced.

## An overloaded server
On six machines, simulators without spare CPU overflowed their listen queues, coverage fell to 69%, and no query got `busy`. To reproduce
that, one node on three cores served 2 homepages/s from 30,000 pods, and after the warm-up the simulator was confined to one core that it
shared with 12 busy loops. It then served about 5,000 of 19,000 requests/s. Other load ran on the machine in all these runs.

Connect times showed nothing, because the server's kernel completes handshakes. Its process accepts only a few connections per iteration
of its event loop, so requests on new connections waited for seconds, with a TCP acknowledgement, and timed out. Each timeout opened
another connection behind the dead ones. After 36 s the accept queues held 130,000.

`OverloadControl` has three parts, which were measured only together:

1. **A limit on connections that are not known to be accepted.** A response proves that for its connection and all earlier ones.
2. **A limit on open requests,** lowered while even the fastest response of a round is late. A limit of throughput times a target delay
   was rejected, since it would shrink to nothing for a server that is always slower than the target. This one gives up if halving does not help.
3. **Responses as the only evidence for a timeout,** as over HTTP/2.

Unanswered connections alone do not start any of this but the first part. A hundred stalled pods look the same, and they must time out as usual.

| Run | Coverage | `busy` | Most connections in accept queues |
| --- | --- | --- | --- |
| Before | 20% | 0 | 129,715 |
| First version | 85% | 69% | 1,113 |
| Before, without garbage collection in the simulator | 23% | 0 | |
| First version, likewise | 93% | 73% | 2,638 |
| Also with the deadline extended in accept queues; TLS, half the rate, 8 busy loops | 90% | 63% | 280 |
| The same, plain, while the node lacked CPU too and the simulator stalled for 3.7 s | 38% | 33% | 50,445 |

In the runs above 80%, nearly all the loss is whole queries whose seed was requested just as the starvation began. With TLS, 8 of 76,000
documents were falsely listed as `timeout`, but one was a seed. In the last row, the likely cause is that origins lost all their accepted
connections, counted as hanging after 5 s, and got the storm again. Unaccepted connections now prolong an overload by up to 20 s, and four unanswered
probes beside answers on old connections start one.

With that, at 1.5 homepages/s, coverage was 99.92% with 75% `busy`, 4 of 114,000 documents were false timeouts, and the accept queues
held at most 2,768. With 28 busy loops the whole simulator stalled for up to 4.8 s at the onset. There was no storm, but coverage was 42%.

The same version had a serious cost, which went unnoticed while only coverage and CPU were compared. Against a simulator that was not
starved, the median query ended at 4.0 times its floor instead of 1.1. One origin in the overloaded state delays the end of every query,
because its stalled pods time out late. From the code, three things prolong that state or its effect, and all were changed together: any waiting
request extended it, connections that never carried a request counted as unaccepted, and timeouts were postponed even after responses were on time again.
The median ratio was then 1.27 and its p99 3.2 (1.11 and 1.42 without any of this), and coverage under starvation 99.86% with 63% `busy`.

### Deadlines and admission
The backlog now waits in the pool, in FIFO order within a priority, and that time extends the deadline. Visiting each waiting request
every 100 ms cost 2-3 µs per request on a saturated node, so that now happens only once a queue has not been empty for 400 ms.

Admission already refused queries while a quarter of the running ones were past their timeout. With these extensions, one slow provider
could have caused that, so such queries are subtracted. The mean wait in the pools was rejected as a signal for the same reason.
`PoolBacklog` instead requires a backlog at most of the origins that the operator has named, and that responding ones hold most connections.

### Overload control was removed
On a quiet machine, three nodes served 3 homepages a second from a simulator that was 13% busy. In three alternations the median query ended
at 1.02-1.03 times its floor without `OverloadControl` (21961cf), and at 4.9-7.0 with it (f1a5485). Two remedies failed:

| Guess | Change | Median ratio of the end |
| --- | --- | --- |
| A short accept queue starts an overload | It must last 1.5 s | 3.5 |
| Retries to unreachable pods, which the server closes unanswered, look like an accept queue | A close counts as an accept (e67bb41) | 1.03 on one node, 4.8 on three |

A control that mistakes a healthy server for an overloaded one costs more than it gains, so it exists only in history, up to that commit.
The deadline extension and `PoolBacklog` stay, for a node at its connection limit. Another attempt should first pass this benchmark.

No test had noticed the slowdown. `PoolConcurrencyTest` now does, without comparing times: after slow responses, and beside stalled pods, its
server answers only once 200 requests are open. At e67bb41 it failed five times in five runs, with 4 or 5 requests after 15 s. A first
version failed there only once in seven: two event loops divided its 50 slow requests, which left each pool below the control's minimum.

### A server at its connection limit
Three nodes were offered 40 homepages a second over HTTP/1.1. The simulator had CPU to spare, but only 20,000 file descriptors, and
up to 35,000 connections waited in its accept queues. Each row is one run; other load ran on the remaining cores.

| Version | Coverage | Accepted per second | End: median, p99 ratio |
| --- | --- | --- | --- |
| Before | 53% | 8.7 | 7.2, 12.2 |
| `AcceptQueueMonitor`, postponing the timeouts of all new connections during a backlog | 99.98% | 5.0 | 5.2, 9.0 |
| Postponing each only until its accept; `busy` for 5 s after a backlog | 100% | 3.1 | 1.61, 2.62 |
| **`busy` for 1 s after a backlog,** which now lasts until its last connection is accepted | 100% | 4.6 | 1.35, 2.11 |
| As built (3475b26), on a quiet machine | 100% | 5.1 | 1.34, 2.16 |

Unlike `OverloadControl`, it compares new connections with old ones, never a response time with a threshold. It limits no request on an
accepted connection, and one response to a probe refutes it. At 2 homepages a second, the same cluster ended at 1.02 times the floor.

A test with two event loops then lost 118 documents: one pool closed all its connections, and the other kept the server's whole limit idle. So after a
backlog, connections are closed after 500 ms of idleness.

These runs also counted any pool whose queue had not been empty for 3 s as backlogged. That caused `busy` for two healthy servers without
keep-alive, at 50 requests a second each and 200 ms per connection. Some request must now also have waited for 1 s. Only the table's last row has both changes.

### What remains
- Admission only switches on and off for a backlog, so the load oscillates around the server's limit and latency exceeds the bounds.
- A server that lacks CPU time also answers late on old connections, and those documents are listed as `timeout`.
- A deployment with one provider, or only wildcard hosts, gets the extensions but no `busy`.
- A provider that has over half of the named origins counts as several.
- A request that waits inside an HTTP/2 server still uses up its query's time.

# Working documents were lost to a node's fault

At 1eaaf36c, four of the seeds 0-999 of `ClusterSimulationTest.keepsPromises` listed documents of a working pod as `timeout` or `deadline`, in one query each.
They had four different causes. Each was found by printing every request's admission, write and result, and the TCP state of both ends.

| Seed | Cause | Fix | Test in `RouteFaultTest` |
| --- | --- | --- | --- |
| 444 | On a node that was 471 times slower, a request waited 8 s for a connection, because the network loop was seconds behind its events. Its peer loops were on time, so nothing counted as fault delay | A loop's lag of a second or more is fault delay for all sessions on its node, up to 60 s. The thread that polls the session counts it, since the loop cannot | `countsLagOfTheEventLoopAsFaultDelayWhileItLasts` |
| 517 | A server was cut off twice, for 7.7 s in all. The request for a query's seed outlasted both, through two holds behind a former owner and a failed path. It was answered 0.4 s before the deadline, too late for its links | If the server reacts in the end, the wait beyond one fetch timeout extends the deadline. It was tolerated because the node's own route may have been at fault | `countsWaitForAFailedPath…` and `countsHoldAtAServerThatResumes…` |
| 540 | The acknowledgement of an HTTP/1.1 response was lost in the node's isolation. The server was still backing off 3 s after it, so the next response on that connection waited | A request is repeated if its connection has had no response since the outage, and not only if the request preceded it | `repeatsHttp1RequestThatFollows…` |
| 873 | Late acknowledgements had raised a server's retransmission timeout to 5.7 s, while the node's own stayed at 0.26 s. A loss of 0.2 s then silenced the HTTP/2 connection | After a second of silence, a probe tests the server on a new connection (`ConnectionStallCheck`). If it reacts, the request is repeated there | `repeatsRequestOfSilentHttp2Connection…` |

In seed 444, each tick also queued a marker for `RunningClock`, which alone kept the slow loop from catching up. Only one is queued now.

Linux would probably recover sooner in 540 and 873, since its data segments carry acknowledgements and it has fast retransmit. The model of TCP has neither, and was left as it is.

## Rejected

| Option | Reason |
| --- | --- |
| 444: count the lag where a request is reviewed or answered | A request in transit is first reviewed after 3 s, and the deadline can pass before |
| 517: let the checker accept it, since the server's outage took most of the time | The node cannot tell that outage from one of its own route |
| 517: extend the deadline during the silence | [A hung server would extend every query](silent-server-extends-deadline.md) |
| 873: remember the connection's slowest round trip | A node that sends no data during the delay never sees one |

## Cost
A server that is silent for longer than the fetch timeout, and then recovers, can extend `timeoutMs`. A paused HTTP/2 server gets one more probe per connection,
and a fetch timeout below 1.6 s can pass later there, by up to a quarter of itself and 0.2 s.

# A provider's server as a unit

## A queue is not a pod's timeout
A server that answers 50 requests a second in turn got 256 at once, and 100 timed out although all fit the deadline.

| Option | Verdict |
| --- | --- |
| An adaptive limit on open requests | Not built again. [The earlier one](http-congestion.md#overload-control-was-removed) mistook healthy servers for overloaded ones. It also learns only after the first burst, unless it starts low and delays every cold query |
| Restart the timeout at each late response | A stalled pod beside one slow document would take 5.5 s, and one at a steadily slow server 18 s |
| **Postpone it while the server may not have reached the request** | Built: the pool's last four responses were late, the last came within a second, and none was to a request sent a second later |

No request is held back, so a wrong inference only delays a timeout.

The first version kept the evidence per event loop, and passed a test whose server interleaved the loops' requests. A server that answers in the order of arrival serves one loop's block and then the other's.
So a node's loops now share the evidence, and after 16 late responses in a row it lasts for 3 s instead of one. Documents read of 256, in successive queries of `benchmarks/providers/run serial`:

| Version | One node | Three nodes |
| --- | --- | --- |
| Before | 146, 44 | |
| Evidence per loop | 189, 125, 125 | 157, 120, 74 |
| Evidence per node | 256, 256, 256, in 5.4-5.6 s | 256, **167, 170** |
| As built: exchanged between nodes | | 256, 256, 256, 256, in 5.6-5.8 s |

A query after a failed one also waits behind its abandoned requests. With three nodes, the server probably reaches the last node's block only after 3.4 s, and until then that node cannot tell it from a hung backend. Nodes therefore
exchange the evidence of a sustained run, at most twice a second for each provider (`ServerQueues`). `SerialServerTest` gives three nodes that order, and all working pods are read.
Postponing the timeouts of any server that has answered nothing was rejected on paper, since it doubles them for a hung backend.

## A silent server is found once
With one of 16 providers frozen, each of its pods waited for a timeout of its own, and the median homepage ended at the deadline.

Counting timeouts per origin was rejected: a hundred hanging URLs would let one user make a provider unavailable for everybody. The evidence is instead that the server's process
reacts to no connection attempt or read probe. `SilentServers` then keeps one probe open, which a resumed server answers at once, and skips requests whose timeout the silence exceeds.

The silence counts only while other servers respond, so that a node's own lost route skips nothing. Urgent requests are [never skipped on old evidence](unavailable-pods.md). Only declared providers are
watched, which bounds the probes. A backend that hangs behind a working proxy is still judged pod by pod.

`benchmarks/providers/run relayed frozen slow`, one node at 2 homepages a second, 20 s per run:

| One provider of 16 | Median end, s |
| --- | --- |
| Healthy | 6.4, 6.1 |
| Sends no bytes | 6.3, 6.1 (10.0-10.1 before, on three nodes) |
| Adds 2 s to each response | **10.0**, the deadline |

The slow provider's documents are readable, and a homepage reads several in a row. Ending sooner would mean giving them up, which `fetchTimeoutMs` already lets a client choose.
By calculation, a profile and a post there arrive after 5 s, and a stalled pod among that post's reactions times out after 8 s. No order of requests therefore gets the end within 1.15 times the healthy one, which is 7 s.
That takes skipping readable documents of a server that has no backlog, and was not built.

# A provider's server as a unit

## A queue is not a pod's timeout
A server that answers 50 requests a second in turn got 256 at once, and 100 timed out although all fit the deadline.

| Option | Verdict |
| --- | --- |
| An adaptive limit on open requests | Not built again. [The earlier one](http-congestion.md#overload-control-was-removed) mistook healthy servers for overloaded ones. It also learns only after the first burst, unless it starts low and delays every cold query |
| Restart the timeout at each late response | A stalled pod beside one slow document would take 5.5 s, and one at a steadily slow server 18 s |
| **Postpone it while the server may not have reached the request** | Built: the pool's last four responses were late, the last came within a second, and none was to a request sent a second later |

No request is held back, so a wrong inference only delays a timeout, until a second after the last late response. The evidence is one event loop's. If many nodes share such a server,
or it serves one node's whole burst before the next one's, a loop may see too few responses, and its requests time out as before.

## A silent server is found once
With one of 16 providers frozen, each of its pods waited for a timeout of its own, and the median homepage ended at the deadline.

Counting timeouts per origin was rejected: a hundred hanging URLs would let one user make a provider unavailable for everybody. The evidence is instead that the server's process
reacts to no connection attempt or read probe. `SilentServers` then keeps one probe open, which a resumed server answers at once, and skips requests whose timeout the silence exceeds.

The silence counts only while other servers respond, so that a node's own lost route skips nothing. Urgent requests are [never skipped on old evidence](unavailable-pods.md). Only declared providers are
watched, which bounds the probes. A backend that hangs behind a working proxy is still judged pod by pod.

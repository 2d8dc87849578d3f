# One record of evidence

## Problem
Ten classes inferred the network's state, with 43 duration constants in `fetch/http`. Four of them each kept their own "silent since", the
evidence for HTTP/1.1 lay in the connection, the pool and the opener, and the timeout rule shared a class with body handling.

## Change
`Evidence` holds three times: the start of the latest completed round trip, the latest receipt, and since when a reaction is due. Each
connection has one, as have its origin and the read probe. `SentRequest` judges a request by its connection's record alone.
Constants with one meaning became the six of `NetworkTimes` (now `FetchTimes`), which leaves 28; the only value that moved is the harmless stall, from 750 to 800 ms.
The fault tests are unchanged.

It is a smaller step than was intended. `AcceptQueueMonitor`, `ConnectPacer`, `CongestionDetector` and `BacklogMonitor` remain, because each answers a
failure that was [measured under load](http-congestion.md) and that no test reproduces in full. Removing one needs those experiments again.

## Fewer PINGs
A quiet HTTP/2 connection sent a PING for each request that was unconfirmed after 200 ms, and half of all responses take longer. With an
origin per pod, flushing PINGs and cancellations was 6.2% of a node's CPU samples in a local profile, and each PING is at least two packets.

| Option | Verdict |
| --- | --- |
| Send it after 500 ms | Each timeout would come 300 ms late, or 500 ms of network delay would count against the pod |
| Rely on TCP's acknowledgement, as over HTTP/1.1 | A proxy's or a stopped server's kernel acknowledges too |
| Wait until 500 ms only if the kernel has the acknowledgement at 200 ms | Chosen. The network is then known to be prompt, and 500 ms from a host to its process is what the pod limit assumes anyway |

## Requests before SETTINGS
The server's SETTINGS served as proof that its process reads. After a TLS handshake that is known, so the first 100 requests now go with the preface,
which saves a round trip and a packet per connection. A server with a lower stream limit refuses the rest, which costs no retry.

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

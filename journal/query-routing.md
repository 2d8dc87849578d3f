# Routing calls to queries

## Problem

Any node must serve any query id, a query must have one executor, and a failure should add as little time as possible.
The options below were compared by reasoning; only the chosen one was built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| A call for a query on another live node | proxy it over HTTP/1.1 to that node's forward port, which serves the same routes and verifies the token again | A redirect: clients drop `Authorization` across origins, and nodes may be hidden behind a load balancer. The peer protocol: it would need flow control per stream, which a TCP connection per stream already has |
| When to take over | only when the log's writer has left the member list or has abandoned the query | When a forward fails: recovery fences a ledger that many queries share, so one bad link would interrupt them all |
| A resume before the failed node is removed | hold it, retrying every 50 ms for 3 s | 503 at once: `Retry-After` counts whole seconds, and removal takes about one |
| Concurrent resumes on one node | the lookups of an id run one at a time | Sharing one future: the callers may be different users, and a lookup that overlaps a claim would see its own node as a writer without the query, and fence it |
| The executor is lost in mid-stream | close the client's connection | Continuing the stream: the proxy would have to parse events to know the offset, and clients need resume logic anyway |
| Ended queries | a FIFO cache of a tenth of the heap, then the log | A frequency-based cache: the newest query is the one whose manifest is requested next, and it has no hits yet |
| A takeover without the query's `podCredential` | 400 | Resuming without it: private documents would become `denied` and the answer would be labelled complete |

A partitioned node is the one failure that its clients cannot see, because it keeps sending heartbeats. It abandons its
queries after 2 s without a lease if no peer responds, and after 8 s otherwise, which outlasts a coordinator election.

## Measured

Three nodes of two event loops on one machine with other load, 3 homepages a second, one node killed with SIGKILL, one run:
16 queries were running and 5 were resumed; all 33 sampled answers matched their manifests. The added time was 3.3 s at
the median and 8.7 s at most. A query that was taken over ran for a further 6 to 7 s, about as long as a new homepage,
because the successor waits for the failing pods again. That, not routing, is most of the added time.

## Slow and new nodes

These rules were reverted with [the median-driven admission](admission-median.md); the first row of the table applies.

Clients choose nodes at random. On 60 virtual machines, one node that lost 1.37 cores received 14 of 104 late first results. But on 20, a forward took 34 ms at the median and 223 ms at p99,
and forwarded queries were late 2.7 times as often as the others. So a node now forwards for fewer reasons than before, and for one new one.

| Rule | In the [simulated cluster](admission-median.md#the-comparison) |
| --- | --- |
| Forward once the bucket is 60% used and a peer's is not (309add1e) | 12% of the queries forwarded at 80% of the capacity, and 14% on noisy hosts |
| Keep a share that falls at once with the node's delay, and recovers over 10 s | Random queues made 40-48 of 60 nodes count as slow in a full cluster, which refused 1% more |
| **Forward only with an empty bucket, or as a slow node.** The slowdown against the median node is averaged over 2 s; the kept share falls from 1 to 0 between factors of 1.5 and 2.5 | 4% and 8% |

A node that joins a loaded cluster starts with a share of 0, which rises over 20 s of running queries. An idle node always keeps one, or it could never prove itself.
While most peers are idle, their delays are no reference, and nothing is forwarded for slowness. A slow node still proxies the stream, and the effect on real first results was not measured.

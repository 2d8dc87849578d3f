# The limit of a data plane in Java

These are measurements of a separate prototype of 2,060 lines against b095ab57. Its source is not part of the repository.

## Result
A node's work on the reference homepage needs **5 µs of CPU per document without a peer hop, and 9 µs in today's topology**.
With ltq's own parser and query engine, unchanged, on that data plane it needs **15 µs**, where ltq took 33-35 µs at the same time.
ltq's log, API and admission take another 5 µs and are not in the prototype, so a whole node is *estimated* at 21-24 µs.

Keep the topology and the engine. Replace the owner, the HTTP/2 client and the peer transport together, by one thread that runs on a tick.

## Method
- **Machine.** A shared 32-vCPU AMD EPYC (Zen 4) KVM guest without performance counters. Its host stole up to 5 of the 32 cores. Temurin 25.
- **Load.** One reference node: 6.67 `UNORDERED` homepages a second (Poisson), 33,334 pods, 4 origins as after origin affinity. That gave
  56,000 documents a second, 35-40 open queries and 18,000-35,000 open documents. Sweeps use even arrivals.
- **Figure.** User and system time of the whole process, with collector and compiler, per document with status 200. Prototype runs warm up
  for at least 90 s (50 s in the plain-text HPACK sweep), and ltq for 200-220 s. Ranges include every window. Designs ran simultaneously, on separate cores, with the same seed.
- **Shuffle.** A node has 64 TLS connections to peers. They end at the node itself, so it pays for both ends of every document's hop.
  Sessions and HPACK entries are per connection, as if 64 executors sent. Two such nodes on two threads cost the same (7.3-7.9 µs against 7.2-8.8, both without pacing).
- **The comparison favours ltq.** Its two nodes share one peer connection without TLS, which half of the documents cross. Its coordinators (1 µs) are not counted.

## Designs
Tick of 10 ms, TLS between peers, plain HTTP/2 to pods. Latency is the time to 90% of the rows over its floor.

| Design | JVMs × windows | µs per document | User | System | Wake-ups/s | Latency, median / p99 |
| --- | --- | --- | --- | --- | --- | --- |
| A: no peer hop | 3 × 3 | 5.1-5.5 | 4.8 | 0.5 | 100 | 1.00-1.03 / 1.46-1.51 |
| B: executor to owner | 6 × 3 | 7.8-10.4, median 8.8 | 6.7 | 2.1 | 100 | 1.07-1.10 / 1.52-1.62 |
| C: B, owners follow links in a pod | 3 × 3 | 8.3-9.4 | 6.8 | 2.1 | 100 | 1.04-1.06 / 1.49-1.59 |
| D: owners grant permits | 3 × 3 | 9.7-11.7 | 7.0 | 3.8 | 100 | 1.08-1.10 / 1.59-1.62 |
| A with ltq's parser and engine | 1 × 3 | 11.7-12.0 | 11.1 | 0.7 | 400 | 1.05 / 1.56 |
| **B with ltq's parser and engine**, on a second thread | 4 × 3-4 | **14.4-15.7** | 12.9 | 2.2 | 360 | 1.13-1.17 / 1.63-1.71 |
| ltq, one node | 2 × 3 | 26.9-27.8 | 23.9 | 3.6 | 3,300 | 0.92 / 1.42-1.45 |
| **ltq, two nodes** | 3 × 3 | **30.7-34.6** | 28.4 | 4.6 | 3,600 | 0.94-0.98 / 1.51-1.60 |

| Simultaneous with two ltq nodes | ltq | Prototype | Ratio |
| --- | --- | --- | --- |
| B, two nodes, no pacing | 30.7-31.5 | 7.3-7.9 | 4.1 |
| B with ltq's engine on the same thread, no pacing | 33.3-34.3 | 13.5-14.6 | 2.4 |
| B with ltq's engine on a second thread | 33.3-34.6 | 14.8-15.7 | 2.2 |

At twice the load, B took 6.7-7.2 µs on one core (113,000 documents a second), and 11.6-11.8 µs with ltq's engine (one JVM each).

**C saves no CPU time.** Of 9,266 URLs per homepage (2,000,000 pods, `LinkCensus`), 650 stay within a pod: 556 posts, 88 redirects and 5 follow lists.
The 8,497 links to reactions all leave it. C sends 3% fewer messages. It removes two of five peer round trips, which lowered the median time of the first row from 0.93 to 0.84 times its floor. ltq already does this.

**D costs more.** A pod's requests do not arrive as a visit: they fall into 8,189 distinct pairs of a pod and a 20 ms interval. So a permit is per request and takes three messages, and 64 pod connections double the writes.
Public documents still go through their owner, because hot pods need one cache. D does send a third fewer bytes: 355 per document against 570.

## Where the difference is
async-profiler's shares, scaled to the unprofiled cost. ltq is the mean of three runs, the others are one profile each.

| Layer, µs per document | ltq | B with ltq's engine | B |
| --- | --- | --- | --- |
| Pod scheduler | 6.8 | 1.4 | 1.3 |
| HTTP/2 client | 3.0 | 0.5 | 0.4 |
| Cache | 1.6 | 0.3 | 0.3 |
| Routing and peer messages | 2.2 | 0.4 | 0.3 |
| Kernel: polling and wake-ups | 2.1 | 0.6 | 0.4 |
| Kernel: sockets | 0.8 | 1.6 | 1.7 |
| TLS between peers | none | 0.9 | 0.9 |
| Event loops | 0.8 | 0.7 | 0.6 |
| SHA-256 | 0.6 | 0.6 | 0.6 |
| Turtle parser | 2.2 | 2.3 | 1.1 |
| Query engine | 6.6 | 5.6 | 1.3 |
| Collector and compiler | 1.2 | 0.3 | 0.1 |
| Log 2.4, API 1.5, admission and leases 1.1 | 4.9 | absent | absent |
| Sum | 32.9 | 15.2 | 8.8 |

The first five rows fall from 15.8 to 3.2 µs. The profile is flat by method, but not by layer. Cache misses could not be counted, and no run separates the following properties, so their shares are unknown.

1. One thread owns all sockets and pods, and sleeps until the next tick. Nothing is handed over per document except to the query thread, which wakes once per tick.
2. A URL is bytes from the peer's frame to the HEADERS frame. A body is hashed and parsed in the read buffer, and its result goes into the peer's output buffer.
3. A pod is 64 bytes, found by one hash. A request is 128 bytes including its URL. A stream is 16 bytes in a ring that is also the timeout queue.
4. There is no second representation. The earlier slots ([owner-cost.md](owner-cost.md)) still referred to URL, session and pod objects, which may be why they gained nothing.

## Single effects
Three windows each, in one JVM per row or beside a simultaneous baseline.

| Tick | 2 ms | 5 ms | 10 ms | 20 ms |
| --- | --- | --- | --- | --- |
| A | 6.2 | 5.6-5.9 | 5.1-5.6 | 4.9-5.1 |
| B | 13.2 | 10.5-11.7 | 8.4-8.8 | 7.1-7.5 |
| B with ltq's engine | 19.0-20.1 | 16.9-17.7 | 14.0-15.4 | 13.4-13.5 |
| Its latency, median | 1.05 | 1.09 | 1.14 | 1.25 |

B's thread slept before only half of its ticks at 2 ms, and three quarters at 5 ms, so those columns understate the cost.

| Change to B | µs per document |
| --- | --- |
| Pacing of background requests, priority, seven unanswered requests | +0.5 (A: +0.4) |
| TLS toward pods (JDK, AES-128-GCM) | +0.5 |
| No TLS between peers | -1.0 |
| 4 peer connections instead of 64 | -2.7 |
| 64 pod connections instead of 4 | +1.9 |
| HPACK: token and template, template only, nothing indexed | 344, 440, 543 bytes per request. No difference in plain text; at most 0.3 with TLS |
| Waking on readable sockets too (3-4 times the wake-ups) | +0.1 (A: +0.5). The simulator writes every 5 ms, so a real network would cost more |
| io_uring instead of epoll (`socket-cost.c`, five pairs) | 8.8-11.1 against 11.3-12.5 µs per write and read. By calculation -0.2; not tried in Java |

## Checks
- No pod exceeded 10 requests in a second, in 50 completed runs with 430 million requests.
- In 320 sampled queries, the manifest equalled the world's reachable set, every hash was that of a body which the viewer could obtain, and the rows equalled Jena ARQ's. No document failed at a working pod.
- The prototype reads 8,200-8,600 documents per homepage with 0.82-0.85 requests each. ltq reads 8,500-8,600 with 0.83-0.84.
- Runs with ltq's engine were checked only for the pod limit and their counts of documents and rows. They drop the hub's 9.5 MB profile.

## What is left out
- The log, failover, leases, membership, admission, the API, token verification, metrics and back pressure.
- In the owner: fairness between users, shedding, evidence of late arrivals, 429, retries, revalidation, refreshing, sharing of requests already sent, eviction of pods, and URLs over 93 bytes.
- In HTTP: HTTP/1.1, Huffman coding, compression, GOAWAY, reconnection, DNS, host name verification and DPoP. URLs are not normalized, and hashes are not keyed.
- Without `-DltqEngine`: general SPARQL, blank nodes, other syntaxes and validation.
- A network. Loopback has no NIC or tunnel, and on separate machines packets and bytes cost more. That would favour longer ticks and D's fewer bytes, and penalize D's packets.

## What failed
- **Latency is worse than ltq's and outside the bound of 1.5.** The prototype lacks refreshing, urgent flushes and a cache at the executor, and its hop to itself always waits a whole tick. Whether those explain the gap is untested.
- Without sharing of queued requests, hot pods' queues grew without bound.
- Background requests starved at twice the load until promoted ones kept their position. That fix came after most runs; B took 7.8-9.0 µs with it.
- **A at three times the load never gave a figure.** From a cold start, hot public pods queued up to 1,000 requests with tokens, which are not checked again once their URL is known to be public. The queues grew until the run aborted. This is not fixed.
- The first runs at two and three times the load exhausted the script's heap, since a `FlatQuery` reserves 3.5 MB. Pass `-Xms6g -Xmx6g`.

## Estimate for a whole node
15 µs measured, 5 for ltq's log, API and admission as profiled, and a guessed 1-4 for the omitted guarantees and protocols: **21-24 µs, or 1.4-1.6 times today's throughput per core**.
The data plane's thread then uses at least 0.5 cores at the reference load, so slower machines need the pods split among two such threads, each with its own connections. That was not measured.
An executor like `FlatQuery` would save up to 4 µs more, but it was measured for one hard-coded query only.

## On 60 machines
With `-Dhosts`, `-DnodeIndex` and `-DstartAt`, each machine runs one node of design B; its peers' certificates are not verified. See [the table](where-the-time-goes.md) for the result.
That run has CPU figures only: the prototype has no deadline, and its queries stopped ending, probably behind hot pods' queues. `-DltqEngine` failed there, because an owner learns the query's predicates from a static field.

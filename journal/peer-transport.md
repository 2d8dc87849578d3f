# The peer transport

## Problem

At 60 nodes, 59 of 60 documents cross the cluster: 60,000 to 120,000 a second per node, but only 1,000 to 2,000 per
connection. One packet per message would cost more than the whole budget of 25 µs per document. The aim was 3 µs for
both ends, TLS included. **It is missed**: the figures below leave about 5 µs once the load generator is subtracted.

## Method

`PeerTransportBenchmark` runs a full mesh in one JVM (JDK 25, 8 cores, loopback, BoringSSL) with stub pods and 1,000-byte
bodies. Figures are process CPU in µs per document over 3 s after 5 s of warm-up, for three alternating runs. They
include the load generator, URL hashing, GC and leftover compilation. The machine's other cores were saturated.

## First version

Connection state was confined to one event loop, which received message objects through a linked queue. The flush
interval was the shortest that kept a node within 4,000 flushes a second.

| 60,000 documents/s per node, one event loop each | µs | Flushes/s per node |
| --- | --- | --- |
| 1 node: generator and routing only | 3.0, 1.8, 2.5 | 0 |
| 8 nodes, plain | 7.9, 7.1, 7.0 | 4,200 |
| 8 nodes, TLS | 8.6, 8.1, 8.1 | 4,200 |
| the same without a flush interval | 9.2, 8.3, 8.2 | 7,100 |
| the same with the interval and empty bodies | 7.4, 7.4, 7.1 | 4,300 |

The generator works in 1 ms steps, which batches by itself, so the fourth row understates the cost of not batching.

## Second version

On six real 4-core machines the transport took 14% of a node's CPU. The profile showed cache misses rather than
instructions: on queue nodes and bodies written by another core, on two hash maps per result, and on a Caffeine lookup
for every URL. The network there also charged per wake-up, so the guess that 4,000 flushes a second are affordable was
wrong. Each row adds one change (4 nodes of 2 event loops, TLS, pod delays up to 400 ms, a new array per body).

| Change | µs | Median gain |
| --- | --- | --- |
| First version, 3,900 flushes/s | 12.3, 13.2, 13.2 | |
| Under load, all connections flush at multiples of 10 ms: 620 flushes/s | 9.8, 8.4, 9.9 | 3.4 |
| A direct-mapped hot document cache with one-byte fingerprints | 8.7, 10.4, 9.2 | 0.6, within the noise |
| The sending thread encodes under a lock; results find their request by slot | 7.5, 8.2, 9.3 | 1.1, ranges overlap |

These runs flushed a query's first 64 requests at once. That became 32 when such requests also began to skip the batching
toward pods; the choice is not measured. Nor is the shortcut in `PermitTable` for a cluster without handovers.

On 60 real machines packets cost about two of a node's four cores, and 59 connections at 10 ms send 5,900 a second. Pure
acknowledgements are only 15% of the segments (12 nodes on loopback), so the interval is what matters. A node with more
than 32 peers flushes every 20 ms, which by calculation halves these packets and adds about 10 ms to a fetch.

## Bodies or filtered triples

Owners could parse and filter, and return triples. That was not built, only bounded: sending no body at all saves 0.7 to
1.2 µs (first table), and triples would save less. It would add a query's predicates at every owner, and the executor
would still need the bodies of the documents that it logs. Its real gain, one parse per shared document, does not apply
to the half of all reads that carry a credential. Owners return bodies.

## Large bodies

The executor pulls a body over 128 KiB by hash, four chunks at a time. Pushing would save one round trip, but the owner
would have to track each node's cache, and chunks would fill the socket buffer ahead of small results. In
`ClusterFetcherTest`, three reads of an uncacheable 15 MB document move it once.

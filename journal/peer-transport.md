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

Whether bodies or triples cross the connection is the subject of [owner-side-parsing.md](owner-side-parsing.md).

## Where open requests are kept

Each connection had a table of its open requests: a lock, a stack of free slots and three arrays, all written by several cores.
On one of 60 machines it took 3.7% of the profile. The table now belongs to the session, whose requests fill consecutive slots
without a lock. It took 0.7% on one of 24 machines with a similar load per node, and 0.9% with eight nodes on one machine.
Those are different clusters and commits, not an alternating comparison. The cost is that a stalled or closed connection must scan
all sessions' tables for its requests.

Requests are also routed in batches, with one lookup and one lock per owner, and results are delivered in batches after
prefetching their requests. Eight nodes ran on 26 cores of an otherwise idle machine at 30 homepages a second, alternating b8b82c7 and eaff089:

| Share of all nodes' profile, % | Before | After |
| --- | --- | --- |
| Sending requests | 3.59, 3.56, 3.70 | 3.12, 3.02, 3.00 |
| Reading and delivering results | 2.12, 2.37, 2.29 | 2.09, 2.12, 2.01 |
| Locating pods; origins now share equal path patterns | 1.52, 1.62, 1.66 | 1.44, 1.55, 1.58 |
| Polling sessions for fault delay; now without a lock | 0.07, 0.08, 0.05 | 0.04, 0.02, 0.01 |

Prefetching results gained far less than the expected half: the misses overlap, but the lock of the query's result queue remains.

## A slow owner

The only bound was 65,536 open requests per connection, which is 3.9 million from 59 peers. In a run of 60 nodes one slow machine
reached 1.8 million and paused for up to 0.9 s per collection, and the cluster did not recover.

A small fixed window was rejected on paper. A request to a stalled or rate-limited pod stays open for seconds and costs its owner
nothing, so one query could fill the window and delay every other. Instead an owner reports its open requests every 100 ms. Below
100,000, windows grow by their share of the difference; above, each connection keeps an equal share of 100,000. The rest waits at the executors, by
priority and then oldest query first, and extends the deadline.

One of four local nodes shared a core with five busy loops for 42 s, at 16 homepages a second and with `--target-delay 1s` (one run). Sampled every
4 s, it held at most 88,000 requests while up to 86,000 more waited at executors. All accepted queries ended and the record verified.

The window bounds the owner but not the number of waiting queries, which is admission's job.

## Slow pods

That window counted every open request, whatever it waited for. `HeadOfLineBlockingTest` sends 120,000 requests for a hanging
provider, or for one working pod, to a real owner, and then one for another pod. At 0fb022c that one got no result within 10 s in
either case. It waited at the executor, where admission counts it as delay.

| Option | Outcome |
| --- | --- |
| A window per origin | Needs a counter per request, and isolates neither a pod from its origin nor a provider with an origin per pod |
| Requests stop counting after 1 s | At a slow owner all requests are that old, so its bound is lost |
| The owner counts only the requests that no fetch loop has accepted yet | Chosen. A loop limits its intake, so that is where a slow owner's backlog collects. It costs two additions per batch |

Requests that wait for a pod still take memory, so they have a second limit: one per 4 KiB of heap, and at most a million. By
calculation that is 17 s of all of an owner's requests at 400 homepages a second, which no provider reaches within the default
deadline. Twenty queries that each send 50,000 requests to one owner's pods do reach it, and other requests then queue as before.

The owner reports one number in the same frame as before, so the two versions work together. The cap of 65,536 per connection is gone.

## Large bodies

The executor pulls a body over 128 KiB by hash, four chunks at a time. Pushing would save one round trip, but the owner
would have to track each node's cache, and chunks would fill the socket buffer ahead of small results. In
`ClusterFetcherTest`, three reads of an uncacheable 15 MB document move it once.

## Flat requests, followed links and fewer packets
A request was an object on both nodes, and one timer flushed all connections. Since 8b60cc0 a query's requests are slots in flat arrays and travel as one
message per owner. An owner follows the links of a document near a seed within the same pod, so that a profile and its follow lists cost one round trip.

The settings below changed every 50 s in one cluster of 60 nodes, offered 400 homepages a second. Admission refused 11-26% and the load therefore
differed between rows, so they are weak evidence.

| Setting | `busy` | µs per document | First result, median / p99 | 90% of rows |
| --- | --- | --- | --- | --- |
| Flush every 15 ms | 26% | 45.5 | 0.65 / 1.56 | 1.02 / 1.43 |
| Every 30 ms, without `--direct-origin` | 15% | 42.8 | 0.70 / 1.68 | 1.07 / 1.67 |
| Every 59 ms | 11% | 40.3 | 0.75 / 2.54 | 1.14 / 2.10 |
| Every 30 ms, owners follow no links; probably disturbed | 16% | 43.8 | 0.77 / 4.65 | 1.17 / 3.18 |

One interval cannot serve both the rows and the CPU. Seven of eight requests are background requests, so those now wait for up to four intervals, and
usually leave with a foreground message. The interval is 20 ms at 60 nodes.

The guess that this would save most packets was wrong. At 15 ms a node still flushed 2,900-3,100 times a second of a possible 4,000, because most intervals have some
foreground message. Letting background messages wait for eight intervals, with larger background batches in the executor and pod writes every 10 ms, left the process at 1.8 cores.
Relaying over a grid was again not built: it doubles the hops of exactly those messages.

# The data plane

## Problem
A document cost 31-35 µs on one machine and 57 µs on [60](where-the-time-goes.md). [A prototype](data-plane-prototype.md) with the same parser and query engine needed 15 µs.
Its scheduler, HTTP/2 client, cache, peer messages and wake-ups took 3.2 µs, and ltq's 15.8.

**The aim was to close that gap, and it is missed: the network and peer loops went from 15.4 to 12.6 µs, with the faster parser.** The data plane was changed in place, so there is one path, with all guarantees and tests.

## Method
One node with a reference node's load (6.67 `UNORDERED` homepages a second, 33,334 pods, 4 origins), sized for 4 cores and pinned to 3. JDK 25, 60 s of warm-up, 30 s measured. Figures are the threads' CPU time from `/proc`, per document.

The machine's other cores were saturated, and one build took 31 µs in one run and 36 in another. So **each comparison is one pair of simultaneous runs**, and only the two figures of a row can be compared.
Loops that a change did not touch differed by up to 8% within a pair, so smaller differences are weak evidence. One node sends nothing to peers.

A dependent load took 15 ns within the core's 1 MB cache, and 160-290 ns anywhere beyond it: the shared cache was of no use.

## Each change by itself
| Change | Network and peer loops before, µs | After | Query loops, before / after | Kept |
| --- | --- | --- | --- | --- |
| 0.3.0 with one loop of each kind, polling every 5 ms | 15.6 | 13.1 | 8.8 / 8.4 | No: one loop would be two thirds busy at the target |
| Pods and open requests in tables by hash; prefetching in one short loop per level of references | 17.2 | 15.1 | 9.7 / 9.6 | Yes |
| Polling every 10 ms instead of 5 | 20.4 | 19.1 | 10.0 / 9.7 | Yes |
| A pod's background queue linked through its requests; prefetching before writes; local results stay on their loop | 16.6 | 15.6 | 8.7 / 8.9 | Yes |
| The three rows above, with paced loops, two network loops instead of three, and batched handoffs | 15.5 | 13.2 | 7.2 / 6.1 | Yes |
| Hashing a named origin once | 15.3 | 15.1 | 6.9 / 7.0 | Yes, without evidence |
| A query's background pauses end on a shared tick | 13.3 | 13.5 | 5.9 / 6.1 | No (reverted after 9280956b). The query loops switched 14 instead of 19 times per 1,000 documents, but it saved no CPU time and made more batches than `BatchingTest` allows |

The fifth row also moves the location of local requests from the query loops to the peer loop. These were not measured alone: keeping a cached document's triples across revalidations, a bitmap of the node's shards, prefetching
confirmed requests, and one reused output buffer per peer. Each replaced 0.5-1.6% of a profile.

**Batched handoffs** are for large clusters, where a query's flush has about two requests per owner. Its thread used to lock and touch 59 connections, whose state then moved between cores. It now posts one task, and results
reach a peer loop in batches of up to 128. On one node that only added a hop: passing local results through the peer loop cost that loop 1 µs, so they no longer take it.

## What failed
| Attempt | Result |
| --- | --- |
| `-XX:InlineSmallCode=2500` | 6% less in one pair, 1% more in the next with swapped cores, and half as much again in the compiler |
| Prefetching allocations 512 bytes ahead, for writing | 23.45 µs against 23.42 |
| `-XX:UseAVX=2` | 10.83 µs on the network loops against 10.86 |
| G1 | 24.1 µs against 26.9, so the collector's barriers cost about a tenth. Its pauses still [rule it out](garbage-collector.md) |

**A weak hash merged pods.** A pod is identified by a keyed 64-bit hash, without comparing keys. One version added the length to the state and then combined the first characters by XOR, so 0.9% of the names `u0` to `u99999` collided.
No promise broke, since merged pods share one limit, and no test noticed. The median end went from 6.1 to 8.0 s. The length is now mixed on its own, and `PodLocatorTest` counts collisions.

**A paced loop missed its timers** at first, because Netty's `delayNanos` takes `System.nanoTime()` and not its ticker's time. The tick hid that, since it falls on a poll. The third and fourth rows were measured with this bug on both sides.

## What stands in the way
The wrong guess was that a few dozen serial cache misses explain the gap. Prefetching turned many into overlapped ones, but those still cost 20-40 ns each, and a document touches about 60 lines in four phases. The rest has no peak: the network loop's
profile has 600 methods, and those below 0.2% of the node make up 47% of that loop. On the same machine, the prototype without a peer hop needed 10-11 µs, of which its query thread took 5.2.

| Network and peer loops, before the unmeasured changes | % of the node, rounded from three profiles |
| --- | --- |
| SHA-256, the parser and the kernel | 12 |
| Reading responses: HPACK, evidence, permits, interpretation, 304 and redirects | 11.5 |
| Accepting: routing, coalescing, the cache | 6.5 |
| Timers: background pacing, timeouts, eviction and refreshing | 5 |
| Writing requests | 3.5 |
| Delivering local results; decoding and locating requests | 5 |

A separate flat data plane was not built. Its records would need about 8 cache lines for a request and its pod where these objects need 17, and its code would be shorter. From the table, that is an estimated 4-6 µs of 23. Against that,
about 6,000 lines of rules for pauses, discovery, retries, shedding and evidence would have to move to integer handles, and [a partial attempt](owner-cost.md#request-state-in-flat-arrays) gained nothing. The same layout can be reached in steps, each estimated at 0.2-0.6 µs:

- One object for a waiter, its URL and its location, and one for a request, its exchange and its transfer.
- A pod's limiter and queue inside the pod, with 32-bit times.
- Requests that stay bytes until their network loop, routed by a shard that the executor sends. URLs as strings cost about 0.1 µs; locating each twice costs 0.9.
- One test for all rare conditions of a response, instead of a dozen calls that each test their own.

[A later entry](owner-path.md) has the gain of URLs in bytes, and new estimates for the rest.

## One quiet machine
Five nodes of four pinned cores were offered 33.3 homepages a second for 150 + 60 s. The versions alternated three times, and all six runs were within the bounds.

| | b095ab57 | 748a68d0 |
| --- | --- | --- |
| µs per document | 29.3, 29.3, 30.0 | 23.6, 24.4, 23.5 |
| First result, ms: median; p99 | 203-209; 719-726 | 217-224; 723-755 |
| 90% of rows | 1,213-1,223; 2,639-2,793 | 1,247-1,254; 2,681-2,822 |
| End | 5,775-5,804; 8,031-8,155 | 5,850-5,871; 8,268-8,727 |
| Readable documents missed in three manifests | 2, 2, 0 | 7, 4, 0 |

**The ratio of the medians is 0.81, where 0.6 with latencies no worse was the aim.** Every median latency is higher, by about 15, 30 and 80 ms. One node on a saturated machine had given 0.74, so that method overstates the gain for a quiet cluster.

## Sixty machines
One machine shows neither the cost of 59 peers' packets and wake-ups, nor sessions so many that each is cold whenever an owner touches it. Two questions need the full size:

1. With paced loops and batched handoffs, how many of 400 homepages a second do 60 machines of 4 cores serve, and where does a node's time go?
2. Machines differ by a factor of two. How much of that result is due to the code, against b095ab57 on the same machines?

[The table](where-the-time-goes-paced-loops.md) has the answers.

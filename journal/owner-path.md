# The owner's path of a request

## Problem
After [the first changes](data-plane.md), a document cost 0.81 times as much as in 0.3.0, and the aim is 0.6. The network and peer loops were to give 4-5 µs of 23.6.

**That is missed. The changes below save about 1.1 µs**, and the profile shows no larger part that could be removed in this design.

## Method
Two nodes of one cluster ran different builds, so both saw the same load at the same time: 8 homepages a second, 66,668 pods, 8 direct origins, TLS between the nodes, JDK 25. They shared five cores with the simulator and the
generator. Figures are the threads' CPU time over 25-30 s after 80-110 s, and async-profiler's samples over the next 16 s. Each comparison is one pair.

The machine's load average was 35-55 on 32 virtual cores, and the network loops took 1.5-1.9 times as long per document as in a quiet run at 12 homepages a second. Two equal builds differed by under 2% in that quiet run. Under load, the unchanged parser differed
by up to 24% between two processes, so **a change is judged by the samples in its own code**. The machine has no performance counters.

Two nodes have few sessions and long messages. For most pairs, both builds were therefore patched to divide a query's remote requests among 30 sessions, in messages of two. A request to a pod then had 330 bytes instead of 130-210; on 60 machines it has 461. The cost of 59
connections is not modelled.

## Where the time goes
One quiet run before the changes, with one peer loop, two network loops and 24.5 µs per document.

| Network and peer loops | µs |
| --- | --- |
| Parsing | 1.6 |
| SHA-256, with the processor's instructions | 0.9 |
| Prefetching, which is the wait for about 60 cache lines | 1.4 |
| The rest of reading a response: kernel, HPACK, evidence, interpretation, cache, handoff | 3.0 |
| Admission: cache, coalescing, permits | 1.2 |
| Timers: background pacing, timeouts, refreshing | 0.9 |
| Writing requests, a quarter of it in the kernel | 1.1 |
| Other work of the network loops | 0.3 |
| Peer loop: parsing and locating URLs | 0.7 |
| Peer loop: the rest, with half of the documents local | 2.2 |

The query loops spent another 0.4 µs on finding each URL's shard. The prototype does not do several things that take an estimated 1.2 µs here: timeouts' evidence, resets, redirects through the general resolver, revalidation and refreshing.

## Each change
Samples, of about 24,000 per node, in the pair a36efd0b against f3510262, with three network and two peer loops. A hundred samples are about 0.1 µs of a quiet node.

| Change | Code | Before | After |
| --- | --- | --- | --- |
| A URL stays in the bytes that the executor encodes, is checked by table and hashed by words | Creating waiters | 525 | 272 |
| | The executor's shard | 407 | 174 |
| A permit check reads a bit of the node's shards, not the table of owners; former owners need no LRU order | `PermitSource` | 407 | 234 |
| The status is tested before the content type, and a reference is checked without a stream | `ResponseInterpreter` | 444 | 340 |
| A write no longer prefetches what its tick has loaded, nor a response the credential | Prefetching both | 802 | 634 |
| A cache entry is compared with the URL in place, and its slot is prefetched for a response | `ResponseCache` | 734 | 632 |
| Result batches are arrays, and the peer loop prefetches whole blocks | `ResultOutbox` | 827 | 783 |
| Unchanged, as a control | Parsing and hashing | 2,171 | 2,162 |

| That pair, µs per document on the loaded machine | Before | After |
| --- | --- | --- |
| Network loops | 18.7 | 17.8 |
| Peer loops | 5.6 | 5.1 |
| Query loops | 9.8 | 9.3 |

That is 2.0 µs of about 44, or 1.1 µs of a quiet node; the rows above overlap a little and add up to the same. These were part of it, and each replaced less than 0.3% of a profile: the sessions of one peer loop submit their waiters together, a token is parsed once
per session instead of twice, refreshes are due by tick instead of in a heap, and a tick no longer visits sessions without a large body.

**A URL is still located twice.** The owner must locate it under its own policy, which may be newer than the executor's, and it checks the bytes before they enter a request. Both nodes together now spend 0.45 µs on that.
Frames also still pass through the peer loop: finding a request's network loop needs that location.

## What gained nothing
| Attempt | Without | With |
| --- | --- | --- |
| Parsing and publishing the bodies of one read in a pass of their own, for the instruction cache | Network loops 18.3 µs | 18.0, and 3% more samples |
| `-XX:InlineSmallCode=3000`, then `2500` | 19.3, 14.9 | 18.2, 14.7, with up to twice the compiler's time |
| No safepoints in counted loops, and little unrolling | 16.4 | 15.6, and the query loops 3% slower. Not repeated |
| A fifth of the compile thresholds for `fetch`, the peer code and Netty | 18.7; peer loop 5.6 | 18.5; 5.2 |
| A 25th of them | 18.0; peer loops 5.4 | 17.7; 5.1, but the query loops differed by as much. Samples in the first compiler's code fell from 630 to 441, a gain that ends with the warm-up |
| Netty's pooled allocator, without checks of accessibility | 17.0; peer loops 5.0 | 17.3; 4.8 |
| Prefetching all of an exchange and its pod, and more than 128 confirmed requests | 15.9 | 15.9. Kept, since handling heads fell from 745 to 576 samples |

The guess behind the passes was that instruction fetch bounds the path, because a method that compares two short strings took 70 ns in the profile. It found no support.

## What stands in the way
The network loops used 0.53 cores at 52,000 documents a second, and 0.51 at 35,000 in a run whose parser and hashing were a fifth slower. By that rough comparison **a third of their time does not depend on the number of documents**. Each
tick has about four writes and two `TCP_CORK` calls per connection, since one write may hold only one request per pod, and it probably starts with cold caches. Fewer or longer ticks would save that, and cost [latency](first-result-tail.md).

Flat records were not built. By the first table, they could remove about half of the prefetching and some of the bookkeeping, an estimated 1-1.5 µs; [an earlier attempt](owner-cost.md#request-state-in-flat-arrays) gained nothing. Encoding results on the
network loop, so that the peer loop only copies them, is an estimated 0.25 µs. A larger HPACK table would not save the token's bytes: the server chooses its size, and an owner serves 2,400 tokens at once.

## Issuer requests
The fragments `#grant`, `#issuer` and `#listed-issuer` made a URL's text decide whether a request is a POST, or gets an issuer's share of a pod. Each such call has a session of its own, so the session's context now says so, and no key of a cache or a replay needed a new field.
The executor's cache ignores those sessions. `#any` and `#context` [stay fragments](content-negotiation.md#where-the-choice-travels), because one query mixes them with documents.

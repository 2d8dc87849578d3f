# Wake-ups of the query loops, votes as frames, and manifests as bytes

## Problem
On 60 machines, a homepage under `demand` cost 101 ms, where 70 is the aim: 34 in the query loops, 21 in the peer loops, 17 in the network loops and 10 in the API.
The query loops switched 111 times per homepage under `demand` and 243 times under `query`, and a wake-up costs 100-350 µs there.

The aim was 2 µs less per document, and a third less fixed cost. **It is missed.** The API's loops take about a sixth less, and the query loops switch a fifth less often.
The whole node's gain is within the noise of the runs below. Nothing here ran on separate machines.

## Method
The 32-core guest had a load average of 55-125, so old (97f8f3a0) and new ran at the same time on the same cores, with the same arrivals, on JDK 25. About 30% of the queries fetched their manifest,
as in a 60 s run of `ltq bench`. Shares are from async-profiler on one node. Each pair ran once, for 50 s after two minutes, and neither was verified.

| Old / new | Three nodes each, `demand`, 15 a second | One node each, `query`, 3 a second |
| --- | --- | --- |
| The whole cluster, ms per homepage | 218 / 216 | 502 / 510 |
| Query loops: µs per document; switches a second and node | 52.1 / 49.4; 497 / 383 | 9.1 / 9.2; 289 / 241 |
| API loops | 26.2 / 21.7; 275 / 234 | 5.6 / 4.7; 140 / 126 |
| Peer loops | 24.4 / 25.7; 960 / 986 | 1.8 / 1.8; 138 / 129 |
| Median s: first result, 90% of rows, end | 0.41, 1.54, 4.42 / 0.42, 1.55, 4.42 | 0.49, 1.73, 6.33 / 0.52, 1.70, 6.53 |
| Their p99 ratios | 1.55, 1.41, 1.17 / 1.51, 1.41, 1.15 | 2.16, 1.75, 1.59 / 2.45, 1.82, 1.90 |

The second pair saturated its cores and refused half of the queries, different ones on each side, so its latencies decide nothing. In the first, the new code also aligned the background timer of a query that ran alone.

## What was kept

| Change | By itself |
| --- | --- |
| Votes on keys are frames of the peer connections, and only a node's own vote starts a timer | Samples in the registrars, HTTP/2 and the timer's thread: 9.0 to 5.0 ms per homepage in the first pair. Most of the rest is forwarded calls. The three syncs still take 1.6 ms |
| Manifest entries become JSON from their stored values (`ManifestEncoder`) | Decoding and encoding: 2.1 to 1.1 ms per homepage in the first pair, and 9.3 to 3.5 per offered one in the second. A load that fetches no manifests gains nothing |
| Stragglers and timers wait for a tick that a loop's queries share (`SharedTick`) | See below |

### The shared tick
`InterleavedHomepagesBenchmark` counted the milliseconds in which its thread had work, with responses every 2 ms and the arrivals of one loop of a full cluster. Times are simulated means over 60 homepages.

| Old / new | `demand` | `query` |
| --- | --- | --- |
| Wake-ups per homepage | 84 / 62 | 181 / 106 |
| Slices per homepage | 169 / 142 | 267 / 194 |
| 90% of rows, ms | 1,463 / 1,466 | 1,469 / 1,475 |
| `settled`, ms | 1,888 / 1,905 | 2,867 / 2,883 |
| End, ms | 4,368 / 4,371 | 5,656 / 5,659 |

The benchmark pays for no wake-up, and its CPU time under `demand` fell by only 3% at the median of ten rounds on one core, with ratios of 0.78-1.10.

A query waits for the tick of 34 ms only if all of these hold:

- It has a first result and is over a second old.
- Its last slice found no new URL, and no body is with the parsers. Otherwise each step of a chain of pages would wait, and pods of 20 ms would take 34.
- At least eight requests are open. With two, there were three wake-ups fewer and the end came 8 ms later.
- Another query has run on its loop within a tick, so an idle node is as fast as before.

Half of the remaining slices lie in a query's first second. Delaying those was [tried before](demand-node-cost.md#what-did-not-help), and makes first results later.

### Which calls stay on HTTP
A lookup precedes every `busy` of a keyed query, and the peer loops are overloaded just then. A repair must reach a joining registrar that has no peer connection with the proposer yet: its vote
fails at once, and the winner follows through the forward port, so [an import](idempotency-keys.md#ready-without-keys) misses nothing. Imports also open the forward connections before a node is ready.
Votes are flushed at once, because a DPoP call waits for its ballot.

## What failed

| Attempt | Result |
| --- | --- |
| The walk follows all edges of a term in one loop, a link's IRI is not searched for its fragment, and the feed skips a run of withheld triples | `demand`: ratios of 0.87-1.13 in ten rounds on one core, median 1.00. The cost is cache misses and not instructions |
| Reading the clock once more per slice | Three tests that pause the clock at its nth reading failed. The tick uses the slice's own reading |

The guess that a query's 59 sessions explain the peer loops' 21 ms was probably wrong too. With cold caches, an owner takes 3 µs to check a bearer token's characters, 12 to prepare it, of which 7 parse its expiry, and 10 to
intern a set of predicates. That is 1.5 ms per homepage at most.

## What remains
A query loop under `demand`, from the profile of three nodes:

| Part | Share |
| --- | --- |
| Interning the terms of blocks | 15% |
| The link queries | 19% |
| The walk, its edges and its held links | 12% |
| The query's own joins and rows | 18% |
| Requests | 8% |
| Commits, previews, manifest and end | 10% |

The likes and comments of posts that do not match are interned, offered to two evaluators, sorted into edges and held, for about a quarter of the loop's time. [Leaving them encoded](deferred-documents.md#what-is-left)
is the largest item, about 9 ms on 60 machines by this share. It needs a rule for a URL that another document demands while such a post links to it in another state. Even with it, `demand` stays well above 70 ms.

The API's loops spend 40% of their time in code that is not optimized yet, three minutes into the load. Jackson's previews and progress events take 8%.

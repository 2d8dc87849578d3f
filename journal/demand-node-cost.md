# The cost and latency of `demand` in whole nodes

## Problem
Fifteen nodes served 313 of 400 homepages a second at 108 ms of CPU time each, and need about 65 ms. The first result took 1.82 times its floor at p99,
and 1.91 times in `all-private` with CPU to spare. All times below are from one busy machine and only guide. Counts and simulated times do not depend on its load.

The profile of three nodes was flat: query loops 28%, network loops 27%, HTTP API 12%, log 9%, JIT compiler 9%, compiling queries 3%. No Java method had 1% by itself.

## Changes
`InterleavedHomepagesBenchmark` ran the variants side by side, with an arrival every 75 ms and a sweep of 3 MB.

| Change | By itself, per query |
| --- | --- |
| The log's thread publishes durable rows | 332 to 286 slices, and no measurable time without the wake-ups |
| Responses and commits share one tick: the largest power of two nanoseconds within 1/32 of the query's age, at most 34 ms | 286 to 175 slices, 37-40 to 29-31 ms. **90% of the rows come 20 ms later**, at 1,451 ms |
| Queries of one template share their link plans (`LinkPlanCompiler`) | The compiling threads of real nodes: 4.8 to 3.3 ms, and 6.1 to 4.2 |
| Times in UTC are ordered without Jena | In `dated-containers`, 70-82 to 47-53 ms and a third of the allocation |
| Fewer lookups per triple, held link and result cell | 28-30 to 26-28 ms |

A plan with a filter, VALUES or a path from a constant is not shared, because a faster compilation would tell one user about another's terms.

Two nodes of one cluster then ran the old and the new code at the same time. Figures are ms of CPU time per homepage, old / new, from one interval of 35 s each. All records verified.

| Rule and offered load | Node | Query loops | Network loops | Context switches of the query loops |
| --- | --- | --- | --- | --- |
| `demand`, 30 a second; without the last change, and with two changes to the owner | 120 / 104 | 51 / 41 | 33 / 29 | 110 / 62 |
| `demand`, 30 a second | 134 / 113 | 49 / 40 | 37 / 31 | 82 / 52 |
| `query`, 12 a second, overloaded | 363 / 379 | 96 / 91 | 162 / 176 | 191 / 154 |

In the last two rows the network loops ran the same code, so their difference is noise or an uneven share of the work. What the changes explain is about 9% of a node under `demand`
and 1% under `query`. **The aim of 65 ms is missed.**

## What did not help

| Attempt | Result |
| --- | --- |
| Ticks before the first result too | 155 slices, the same time, and a first result 8 ms later |
| Ticks from 16 open requests instead of 64 | 166 slices, the same time |
| Also a tick twice as long | 27-29 ms, but the rows another 14 ms later |
| Sampling the probes that a join does not prefer, by their column filters | No measurable gain. It chose a probe that rejected as many rows but led to a worse order |
| G1, more inlining, or ordinary object headers | Within the noise in the benchmark |

The wrong guess was that cold caches are most of the cost. With hardly any interleaving and no sweep, a homepage still took 17-22 ms against 32-35.
Its 1,054 documents are not typical ones: about half are posts, which have most of the triples under `query` too. So 34 µs per document does not carry over.

Not built, with estimates from the profile: interning a post's likes only once it matches (6% of a node; pins and held links would need a second form of term), and
encoding rows as JSON straight from their dictionary (1.6%).

## Why the first result is late
The late queries mostly have floors of 110-400 ms, so a fixed overhead decides. On three nodes in `all-private` with DPoP and `--direct-origin`, at 8 a second, its median was 51-62 ms and
the p99 ratio 1.44. Three runs at 10 a second without that option had 1.61 before the changes, and 1.63 and 1.74 after. So no gain is established.

| Step before the seed's request, ms | Median | p99 |
| --- | --- | --- |
| Token and body | 1.5 | 12 |
| Decoding and admission | 0.7 | 7 |
| Compiling | 3.4 | 22 |
| The idempotency key's ballot | 3.5 | 22 |
| Building the pipeline | 1.7 | 9 |

- These steps change threads several times and run once per query, so they are compiled late. On busier cores, late queries waited up to 330 ms before their seed.
- **A viewer's eighth follow list waits for the first response,** because an owner leaves at most seven requests unanswered. That added 106-161 ms in four of 703 queries, which is over half of what the p99 allows.
  `--direct-origin` does not help, since a confirmation is applied only with the response. It is [now applied at once](background-requests.md#counting-from-a-confirmation).
- The requests for profiles and posts wait for batches, about 20 ms each. Making the links of responses in a query's first 300 ms urgent lowered the overhead of fast queries from 78 to 65 ms,
  but that of unaffected ones from 78 to 69, and is the run with 1.74. It was dropped.

For 90% of the rows, these runs had p99 ratios of 1.17-1.33, so they do not reproduce the 1.57 of sixty machines. The slowest traced query had waited 992 ms for a permit at the viewer's
own pod, [as under `query`](background-requests.md).

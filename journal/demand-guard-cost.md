# The memory and CPU time of guards

## Problem
A hub under `demand` ended with `memory_limit_exceeded` at 80,000 documents, and 15 nodes served 316 homepages a second at 106 ms each.

`required` was not the cause of the first. `query` spends most of its budget on likes, and `demand` on posts, so it returns nine times the rows. Each
post brings some 15 likes and comments that are never read. Each of those was a term, an edge, a held link, and a row in the tables of two evaluators.

All times here are from one busy machine and only guide. The sizes, steps and simulated times do not depend on its load.

## Changes
Each row includes those above it. The peak is that of `benchmarks/interfaces/run large 48212` on a simulated clock; the limit is 256 MiB. The time is the executor's, in
`InterleavedHomepagesBenchmark` without eviction, as the median and quartiles of 20 ratios to the first row. The builds alternated in one process.

| Change | Hub, MiB | Executor's time |
| --- | --- | --- |
| Start | 282 | 1 |
| 1. A triple enters no table until its subject joins (`SubjectSemiJoinNode`), in guards and in OPTIONAL | 250 | 0.97 (0.95-1.07) |
| 2. Backward guards run only once they can add a link (`BackwardGuardQuery`) | 245 | 0.90 (0.77-1.04) |
| 3. The link queries run before the walk, and the indexes of a table share its column filters | 237 | |
| 4. Held links share their origin, and tables beyond 256 KiB grow by a quarter | 223 | 0.90 (0.84-1.00) |
| All of them under `query` | 122 to 116 | 1.00 (0.94-1.15) |

The steps of one ordered homepage fell from 31,700 to 14,800 in the link queries, and from 28,900 to 16,600 in the query. The guess that the time would fall
as much was wrong: a failing probe of a like was a cheap step, and deferring a triple costs about what appending a row did.

Memory still grows with the posts read, by about 2.9 KiB per document of this hub, so by calculation it reaches the limit before 90,000 documents. The dictionary is 85 MiB of the 223.

## Why a backward guard can wait
A guard such as `<me> sn:city ?city . ?post sn:mentions ?city` has its link as a subject. That triple is normally in the post's own document, which was
read because another guard demanded it. While every such subject is demanded, the guard can yield nothing new. The first exception starts it over all documents read, so the
manifest is the same. Waiting until the walk holds one of the guard's links would not have that property.

## What is left
Three local nodes at 40 homepages a second took 119 ms per homepage before these changes, about two minutes after their start.

| Part | Share of the profile |
| --- | --- |
| Query loops | 35%: link queries 11, the query's joins 8, loading 5, the walk 2 |
| Network loops | 19% |
| JIT compiler | 16% |
| HTTP API, with idempotency keys | 9%, of which 2 encode events |
| Query log | 7% |
| Compiling queries and guards | 3.5% |
| Collector | 4% |

So these changes save about 4% of a node, and **the aim of 70 ms is missed**. A second pair of cluster runs shared its cores with other load, took 310 and 420 ms, and says nothing about the total.
Relative to loading, which did not change, its profiles had the link queries at 1.4 instead of 2.0, and the query's joins at 1.3 instead of 1.6.

Joining `dc:created` and `sn:text` only after the other patterns of a guard was built and dropped. The link queries' steps fell from 14,800 to 9,500, but the time ratio was 1.03 (0.95-1.10),
and 0.94 (0.90-1.04) in `few-reactions`. Compiling took 0.3-0.6 ms longer, and the hub 3 MiB more.

| Not built | Estimate from the profile | Why not |
| --- | --- | --- |
| A cache of compiled templates | At most 3.5% | The seed is a constant in the plans, the automaton and the published link queries. A feed's `since` and `until` differ in every request too |
| Longer batches of responses | Batches of 50 ms saved a fifth of the executor's time, in one run | A homepage has 322 slices, and the wait would be added to each level |
| Polling only the guards whose tables have changed | 1% | Needs change tracking in every table |
| One evaluator for the query and its guards | 5% | Previews and checkpoints would have to leave the guards running |

## Latency
On a simulated clock, `demand` adds nothing: over 60 homepages the first result took 495 ms and 90% of the rows 1,500 ms under both rules. On three local nodes in
`all-private` at 15 a second, the first result was 74 ms after its floor at the median and 206 ms at p99, a ratio of 1.52.

A trace of 105 queries on overloaded nodes gave these waits. The first includes the load generator, the token's verification, compiling and the idempotency key's ballot, in sequence.

| Wait, ms | Before the seed | Follow list | Profile | Post | After the last response |
| --- | --- | --- | --- | --- | --- |
| 10th percentile | 42 | 6 | 12 | 9 | 13 |
| Median | 74 | 12 | 23 | 17 | 24 |

## The rules compared again
100 queries per world with `healthy`, on a simulated clock without a pod limit. All rows were equal. Values are means, `query` / `demand`.

| World | URLs | First result, ms | Queries with a later first result |
| --- | --- | --- | --- |
| Reference | 9,037 / 1,063 | 547 / 547 | 0 |
| `dated-containers` | 4,577 / 251 | 594 / 670 | 50 |
| `few-reactions` | 763 / 669 | 547 / 547 | 0 |

In `few-reactions` the executor takes 1.74 times the time of `query` (quartiles 1.61-1.84; 19.6 against 11.1 ms), and took 2.01 times before. Compiling takes 5.5 instead of 2 ms.
`SolidFeedTest` took 40 requests on Community Solid Server, as before, in one run.

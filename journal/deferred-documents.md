# Documents that join with nothing, and the rest of the executor's cost

## Problem
A node spent 6.6 µs per document in the executor and 2.2 in the parser. A prototype with one hard-coded query spent 1.3 and 1.1. The aim was 4 µs for both
together, or 0.45 times their cost. **The result is about 0.72 times, so the aim is missed.** Under `demand` it is 0.88 times, and compiling is unchanged.

Seven of a homepage's eight documents are likes and comments of posts that do not match. Their terms were interned, their rows stored and probed.

## Method
`InterleavedHomepagesBenchmark` with a sweep of 3 MB and the JIT compiler's default thresholds, and `ProjectionBenchmark`; JDK 25, thread CPU time, the second half of each
process's runs. The machine was busy, and one core could be 30% slower than the next. Three builds therefore ran at once and moved to the next of three cores every 100 ms.
The time of compiling, which did not change, then mostly agreed within 4%. Absolute times still vary by a factor of two between rounds, so only ratios count.
Later builds also have the `settled` event and another manifest format, which took about 4.5% of a profile.

## Result against b095ab57

| Rule and world | Ratio per round | Peak MB |
| --- | --- | --- |
| `query`, reference (6.2, 5.4, 4.5 and 4.2 µs before) | 0.74, 0.70, 0.70, 0.69 | 171 to 128 |
| `demand`, reference (20-26 ms per homepage before) | 0.87, 0.88, 0.89 | 77 to 73 |
| Parser and block writer (1.3-1.8 µs before) | 0.77, 0.77, 0.84 | |
| `query` / `demand`, `dated-containers` | 0.77 / 0.50, one round each | 63 to 61 / 60 to 59 |
| `query` / `demand`, `hub`, barely warmed up | 0.83 / 0.96, one round each | 200 to 173 / 192 to 191 |
| `query`, `few-reactions`, not tuned to | 0.93, 0.93, 0.93 | 24 to 22 |
| `FormatBenchmark`, Turtle of 20 KB, another vocabulary and query | 0.95, 1.00, 1.05 | |

In the last row the parser gains what the dictionary loses. With the compiler's and the collector's threads counted, six short rounds of it gave 0.94-1.44, median 1.08.

## Changes

| Change | By itself |
| --- | --- |
| 1. A pattern that shares only its subject becomes a semi-join (`JoinInputs`). A block with only such predicates and local subjects stays encoded (`DeferredDocuments`) | `query` 0.82, 0.79, 0.76, and 171 to 136 MB. `demand` 1.04, one round without rotation |
| 2. An IRI shares one hash slot with its URL. Locations take 8 bytes, deferred triples need no hash table, the manifest prefetches in a short loop, and probes create their index lazily | Not separated. With change 1, 0.66 in one round. In profiles, following links fell from 9.5% to 4.9%, and the manifest from 12.3% to 7.7% |
| 3. A pattern is joined with its value filter first | `query` 0.96, `demand` 0.94; one round |
| 4. Each evaluator's deferrable triples stay in their document (`EvaluatorFeed`) | `query` 0.93, `demand` 0.95, and 77 to 73 MB; one round |
| 5. Times in UTC are compared from their bytes, and a top-k review ends at the first excluded time | `dated-containers`: `query` 0.80, `demand` 0.67; one round |
| 6. `BOUND` decodes no value | `dated-containers`, `demand`: 0.76, one round, together with change 7 |
| 7. Held links are listed by their URL's term, and column filters grow to powers of two | Time 0.99, 0.99, 1.00; `hub` under `demand` 195 to 191 MB |
| 8. The parser scans IRIs, names and indentation by words | 0.91, one round |
| 9. With a flat predicate cache that also holds `a` and names of 23 bytes | Both together 0.83, 0.80, 0.84, 0.85 |
| 10. The block writer encodes each term once | 0.96, 0.92, 0.99 |

Deferring needs no index, because a local subject leads back to its document. A pin decodes the document, since a successor may need its triples.
`RandomizedExecutionTest` fails if that is left out, or the decoding on request, or the test for an earlier request. Its first scenario caught only the last, because
no document arrived between two that link to it.

A leaf's keys come from one input, never from a join of several. Keys from all other inputs would be more selective, but that join can be quadratic where the whole is small.

## What failed

| Attempt | Result |
| --- | --- |
| Prefetching all 4,000 objects of a query at the start of each of its 174 slices, as a bound on what a compact layout could gain | `demand` 1.10 |
| Semi-joins for leaves in the link queries too | 0.97-0.99 on the reference world, but 1.02 and 1 MB more on `dated-containers` |
| Not polling a drained shared subquery again | 1.00 |

Change 2 had two costs that the reference world hid. Every held link got a second term, which raised the peak of hub queries under `demand` to 199 MB until change 7 and a better
choice of keys. And a document with many fragments needs two lookups for each, of which the second was not prefetched: 0.97, 1.07 and 1.05 in `FormatBenchmark` before that was added.

The wrong guess was that the unread likes were most of the cost. They were a fifth. The 550 posts of a homepage, with their 7,000 links, are the larger part.

## What is left
The profile is flat. Under `query`: accepting responses 31%, joins and rows 15%, the manifest 8%, requests 6%, following links 5%, previews 4%.
Under `demand`: link queries 24%, accepting responses 20%, joins and rows 16%, the walk 6%. Compiling adds 3.5 ms.

- Under `demand`, a post that does not match could stay encoded apart from its filtered property, for an estimated third of the time. Its links would have to be walked whenever a demanded
  URL is missing from the table, and extended profiles and the counts of incomplete patterns would have to stay exact.
- The predicate cache is cleared whenever consecutive documents differ in their prefixes or their query's predicates. That case is still not measured.
- Times with an offset such as `+00:00`, and comparisons with a computed operand, still decode their values.

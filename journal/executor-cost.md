# The executor's cost per document

## Problem
One query alone cost 7-9 µs per document. On a loaded 4-core VM the same code took 23 µs of the node's 58. The profile put the
difference on trivial reads: `FairShareFrontier.findTier`, which follows about four pointers, had 2.8% of the node, hash buckets of
joins had 6.4% and dictionary slots 3.6%. Dozens of live queries hold some 200 MB, and I/O runs between two slices of a query,
so nearly every first access misses the caches. The cost is the number of *dependent* misses.

## Method
`InterleavedHomepagesBenchmark` runs 50 homepages of the reference world on one thread, about 40 at a time. Responses arrive every
simulated millisecond, with an 8 MB sweep in between. It reports thread CPU time, without the collector's threads and the fetch layer.
JDK 25, AMD EPYC, the sixth run in each of three processes. The seven variants ran side by side on eight reserved cores while the other
24 were saturated, so the spread is wide. Each row includes the rows above it.

| Change | µs per document | Log records | Peak MB (estimated) |
| --- | --- | --- | --- |
| Start | 18.7, 20.9, 16.4 | 8,032 | 226 |
| 1. A bitmap per key column answers failing join lookups; rows are hashed only when one passes | 11.9, 17.9, 11.2 | 8,032 | 220 |
| 2. The supplier tree is built only when a hub appears | 14.8, 13.2, 14.7 | 8,032 | 220 |
| 3. The parser reuses the prologue and scans by words | 12.5, 18.1, 17.9 | 8,032 | 220 |
| 4. Responses and row commits are batched (`BatchPacer`) | 10.7, 12.7, 12.8 | 1,333 | 220 |
| 5. Array queue; 32 responses and their terms are prefetched together | 9.7, 11.8, 9.7 | 1,333 | 220 |
| 6. A URL shares its IRI's bytes, hashes are inline, slots fill to 2/3 | 9.7, 10.4, 9.4 | 1,333 | 198 |

These runs do not separate changes 1 to 3. One earlier round, less warmed up, gave 24.2, 24.1, 20.4, 18.4 and 15.3 µs for the first five rows.
In profiles of a local cluster the frontier fell from 1.4% to 0.1%, and join state only from 2.6% to 2.1%: successful lookups still miss.
Two later changes, the predicate cache and prefetching in `ManifestWriter`, cut their own samples by 17% and 16% and the total by 6% (two runs each).

On a local cluster of three nodes at 3 queries/s, slices took 17.0 µs per document before and 12.6 µs after change 6, routing of requests
included. That is one run each on an oversubscribed machine, and less than the benchmark's halving. Both runs passed `ltq verify`; neither met the latency bounds.

## Batching and latency
Nothing waits until the query has a row or a preview. After that a response waits for at most 1/64 of the query's age or 20 ms, and only
while 64 requests are open, so the last hops are immediate. A row waits for at most 1/24 of the age or 50 ms. Fractions of the age were
chosen over fixed intervals because latency is judged relative to a floor, and a fast query should not pay a slow query's interval.

## Long slices
A stack sampler on a query through 200,000 links found two slices far above the 1 ms aim: encoding the hub's pin (18-20 ms) and building one join
index (13-19 ms). Both can now be suspended. The longest remaining slices take 4-8 ms: resizing a hash table, sorting the hub's edges and copying
the manifest. The index of an OPTIONAL or EXISTS is still built in one call. Queries have no priorities; they take turns by slice.

## A semi-join inside OPTIONAL
The two sides of an OPTIONAL were evaluated independently. A homepage therefore joined every like and comment with its document,
and stored the result, although about one post in twenty matches. Successful lookups are the ones that miss the caches.

The values that the required side binds to one shared variable now filter one input of each join on the optional side. The filter is a
join of its own, with a stored result. As one more input of the n-way join it would save little, since a row from a like's document would
still find its post before failing. It applies only if the required side streams, so not to a second OPTIONAL in a row.
A required side that rejects nothing pays for one more lookup and copy per row; that case was not measured.

| Three runs each | Without | With |
| --- | --- | --- |
| `InterleavedHomepagesBenchmark`, side by side on a busy machine, [without parsing](owner-side-parsing.md): µs per document | 7.1, 6.4, 6.7 | 6.5, 6.3, 5.8 |
| Its peak MB | 198 | 189 |
| Evaluation in the profile of [eight nodes](peer-transport.md#where-open-requests-are-kept), % | 4.50, 4.57, 4.60 | 3.65, 3.97, 3.83 |

Those cluster runs also had batched routing and faster dot segments. Their total went from 46.7, 42.4 and 42.4 µs per document to 43.1, 39.0 and 38.6.
The changed code's shares explain only about 2 of those 8 percent.

## What did not help
- Keeping a document's hash in the `Document` itself removes one of its three objects. The benchmark's young pauses fell from 231, 229 and 195 ms
  to 203, 224 and 176, and its time per document did not change (7.0, 6.4, 5.9 against 6.3, 6.5, 6.1 µs). That was too little for a second form of every outcome.
- The compiler's share is not a deoptimization loop: a compilation log showed 175 traps in all, at most seven per method and reason. C2 inlines
  the same operators into each enclosing method as it becomes hot, in units of 30-40 KB. `-XX:InlineSmallCode=1000` cut C2's CPU time
  by 30% with no measurable slowdown; `-XX:MaxInlineLevel=6` changed nothing (two runs each).
- Samples right after short array copies suggested stalls behind AVX-512 masked stores. `-XX:UseAVX=2` and
  `-XX:ArrayOperationPartialInlineSize=0` each lowered the parser's best time by about 5%, too little to explain them.
- Allocation stayed at 2.2 KB per document. Change 6 saves memory but no measurable time on the query's thread; its effect on pauses was not measured.

## Only background work waits
The batch timer delayed every level of a traversal by up to 40 ms, although only about one request in eight can add a row. Those responses now start a slice at once. Background
responses and requests move together, every 1/24 of the query's age and at least every 100 ms. In `BatchingTest` the bound on a row's delay fell from 55 to 35 ms, which is the wait for a commit.

More slices cost CPU: 5.0-5.6 against 4.4-5.2 µs per document in `InterleavedHomepagesBenchmark`, side by side on a busy machine. A query with only foreground requests is now batched only by its load.

Prefetching the hash slot of a new link's URL, while the link is interned, gained nothing: 4.68, 4.46 and 4.78 µs against 4.48, 4.48 and 3.94 without, on a machine of its own. Loading is a third of the
executor's time, spread over a dozen cache misses of which none exceeds 5%. A real gain would have to avoid interning and joining background documents until a row needs them,
which [was built later](deferred-documents.md).

## Fewer slices, no object per URL, shared guards
Under `demand`, the link queries took 32% of the executor's time, held links 6.5% and compiling 10%, and nearly every response started a slice with cold caches.
Under both rules, each document, visit, edge array and held link was an object that lived as long as its query.

Figures are from `InterleavedHomepagesBenchmark` on JDK 25, side by side on a busy machine. The same code varied by a factor of two between rounds, so the single changes are not separated reliably.

| Change | Evidence by itself, one round each |
| --- | --- |
| After the first result, with 64 foreground requests open, a response waits for 1/128 of the query's age, at most 10 ms | `query` 27 to 23 ms per homepage; `demand` 20-21 to 18-22 |
| Documents, visits, edges and held links in pages of integers | Peak 191 to 180 MB; held links 6.5% to 5.0% of the profile |
| Equal subqueries of the link queries run once | The repeated join was 4% of the profile; not timed |
| Fewer hash lookups in row tables; one manifest buffer; paged dictionary entries; losses counted as documents settle | Together, 2,125 to 1,771 bytes allocated per document |

| All together, three rounds | Before | After |
| --- | --- | --- |
| `demand`, ms per homepage | 34.6, 31.0, 35.7 | 23.9, 24.1, 29.6 |
| `query`, µs per document | 4.57, 4.02, 4.51 | 3.99, 3.16, 5.01 |
| `query`, bytes allocated per document | 1,988 | 1,771 |
| Peak of one hub query in MiB, `query` / `demand`, before the dictionary was paged | 127 / 232 | 113 / 204 |

No gain showed in a whole cluster under `query`. Five overloaded nodes took 35.0, 32.4 and 31.2 µs per document at f72c94a, and 32.5, 31.9 and 33.2 at 529bd64, which has many other changes too.
Collector pauses were not measured.

A hub query still had slices of 10-15 ms for building the hub's edges, 7-9 ms for resizing the dictionary's hash table and, under `demand`, 14 ms in the manifest writer.
The hash table and the row tables still grow by copying, and a hub's frontier has an object per supplier.

Guards of backward chains were not deferred until the walk holds one of their links: a URL is demanded by any link query, however the walk found it, so that would change the manifest.

## Link hints under `demand`
An owner may follow only links that are certain to be demanded. If a term satisfies one guard, and another guard adds only that the term has some properties, the term's own document decides.
`CertainLinks` finds those cases, and the hint lists the required predicates. `DemandPropertyTest` checks that every hinted URL is demanded.

On two local nodes in the `all-private` world at 3 queries a second, the first result took 522 ms at the median and 934 at p99, against 537 and 946 under `query` (one run each, 148 queries).
`demand` without hints was not run there.

# Query shapes that the homepage does not have

All tuning had used the homepage, so a feature that it lacks could be quadratic unnoticed. `benchmarks/interfaces/run shapes` runs 34
queries over a book catalog of 2,000 and of 20,000 documents, served without delay or pod limit. Twenty-six grew linearly; on Turtle,
they took at most 2.7 s at the larger size. The other eight are below, in elapsed seconds. Each is one run on a busy machine.

| Query | Before: 2,000 | 20,000 | After: 2,000 | 20,000 |
| --- | --- | --- | --- | --- |
| join by filter | 1.15 | `cpu_limit_exceeded` | 0.15 | 1.47 |
| optional by filter | 2.70 | `cpu_limit_exceeded` | 0.14 | 1.27 |
| path in optional | 3.95 | `memory_limit_exceeded` | 0.12 | 1.20 |
| path after union | 3.35 | `memory_limit_exceeded` | 0.11 | 0.90 |
| path, chain | 1.04 | 15.95 | 1.80 | 13.54 |
| JSON-LD | 3.94 | 38.47 | 0.39 | 2.28 |
| JSON-LD, one array | 0.22 | 38.51 | 0.04 | 0.13 |
| exists, inequality | 0.20 | 7.94 | 0.16 | 8.67 |

## Joins by a filter

`FILTER(?i = ?j)` tested every pair. Unifying the variables would be wrong, because `=` compares values: 1, 01 and 1.0 are equal. Both
sides instead get a hash of their value in a hidden slot, and the condition still decides each pair with equal hashes.

No hash of numbers is exact. Two decimals on either side of the midpoint between two floats equal different floats, but the same double.
Such a number gets no hash, and the binary join already treats an unbound slot as compatible with every row.

## Where a path starts

A closure started only from a constant, `VALUES` or a single pattern of its own group, and otherwise from every node. Even a pattern
restricted little: in `:a :p/:p/:q+ ?b`, it was every object of `:p`. `PathStarts` now follows chains of patterns back to a constant. Other
inputs, and the left side of an `OPTIONAL`, pass their values through the table that `EXISTS` uses, so they are evaluated once.

Starting from the join of all other inputs would be simpler, but that join can be a product which only the path reduces.

The first version had two faults at the limits on a query's size. It searched chains for every pair of closures, and it preferred the
ends of the previous closure so consistently that 60 chained closures exceeded the limit on plan nodes. Both now have bounds.

## Long paths

Each row lists the documents that support it, so the nth row of a chain listed n. The log needs each only once. Recording every listed
union would charge the homepage's rows too, so only supports of 64 or more documents are recorded. The elapsed time hardly shows the
gain: it was a wrong guess that this dominated, and 20,000 requests in sequence still take 13 s. `ComplexityTest` shows it as a count.

## JSON-LD

Titanium's node map compares each value with all earlier values of its property, and copies them. Its timeout covers only expansion, so
nothing stopped that. `NodeMapCollector` replaces that one step. Its writer has the same fault: 31 s for 20,000 values of a result.

A remote context of 2,500 terms was parsed and processed for each document. A query now processes a document's first context once, against
a placeholder base, and shares the result unless the placeholder shows in it. Later and nested contexts are still processed per document.

## `IN`, `NOT EXISTS` and N-Quads

A later run showed 17, 49 and 24 times the time for ten times the documents. Other load made times useless, so the first two were counted in
evaluator steps, over 20 genres and with 100 books added at a time:

| Query | Before: 2,000 books | 20,000 | After: 2,000 | 20,000 |
| --- | --- | --- | --- | --- |
| `IN` with a tenth of the ISBNs | 408,000 | 40,000,000 | 8,400 | 84,000 |
| `NOT EXISTS` with `<`, random prices | 1,180,000 | 73,800,000 | 124,000 | 1,210,000 |
| The same with `!=` | 1,180,000 | 73,800,000 | 73,000 | 637,000 |
| With `<`, descending prices | 1,260,000 | 121,000,000 | 96,000 | 974,000 |
| With `<`, ascending prices | 1,260,000 | 121,000,000 | 599,000 | **52,300,000** |

`IN` now looks its constants up by the hash that joins use. Rewriting it as `VALUES` would be wrong, for the same reason as unifying variables.

`EXISTS` enumerated all pairs of a group, although the first decides a row. The mark join now shares its flags with the n-way joins below it.
Those backtrack once a row is decided, and skip decided outer rows with path compression; without that, each new inner row would still visit
all of them. A join without outer values pays one null check per match.

Sorted input stayed quadratic: an index lists the newest row first, and here that is the least likely to be lower. The next section fixes that.

N-Quads is linear: 802 MB allocated for 2,000 documents and 8,020 MB for 20,000, and 12 to 15 times the elapsed time in three repetitions.
That is 13 times the allocation of N-Triples, which does not go through Jena's parser. It was left alone, since pods are asked for Turtle first.

## The latest item of each group

No order of probing helps `NOT EXISTS` with `>` on ascending values: each new row is the greatest so far, and learns that only from all the others.
`RunningExtremum` now reduces the inner pattern to its maximum per group, and probes skip superseded maxima as they skip decided outer rows. The
original condition still tests each remaining pair. Evaluator steps with `>`, on the same catalog:

| Prices | Before: 2,000 books | 20,000 | After: 2,000 | 20,000 |
| --- | --- | --- | --- | --- |
| ascending | 599,000 | 52,300,000 | 81,000 | 819,000 |
| descending | 101,000 | 1,020,000 | 63,000 | 621,000 |
| random | 139,000 | 1,680,000 | 63,000 | 645,000 |

Rewriting to `MAX` would be wrong. It orders all terms, so one date among the prices would change the answer, and it blocks, whereas `EXISTS` streams.
One maximum for all numbers is wrong too: 16777217 equals the float 16777216, but only the former exceeds the integer 16777216. There is thus one
per datatype and time zone. The first random test did not notice when all numbers shared one, until those terms got a set of their own.

Only patterns with one subject and no further new variable qualify. The extremum reads every solution, so on a pattern that multiplies rows it would be
slower than stopping at the first. Each new maximum is also compared with all undecided rows of its group, which are many only if the outer values are
not among the inner ones, or tie.

## Sorting terms of mixed types

One run of `order by any term` took 20 times as long for ten times the documents. Seven further runs of the unchanged code, on a busy machine, gave
4.9, 7.7, 8.7, 8.8, 9.1, 9.6 and 14.6. On a similar catalog, the evaluator takes 479,000 steps for 24,000 rows and 5,460,000 for 240,000, which is
within n log n. The cause of the one slow run is unknown, and nothing was changed.

## Checks

`EvaluatorPropertyTest` agreed with ARQ on 60,000 cases, with its generator biased toward closures and equality filters, and on 40,000
of `EXISTS` with an inequality. `ComplexityTest` counts steps, and `JsonLdTest` compares with Jena's reader.

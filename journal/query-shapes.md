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

## Not fixed

`NOT EXISTS` with an inequality enumerates all pairs of a group, although the first decides a row. Stopping there needs feedback from the
mark join into the n-way join, which is the homepage's inner loop.

## Checks

`EvaluatorPropertyTest` agreed with ARQ on 60,000 cases, with its generator biased toward closures and equality filters. `ComplexityTest`
counts steps, and `JsonLdTest` compares with Jena's reader.

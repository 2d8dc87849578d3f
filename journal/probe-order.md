# Probe order: adaptive or fixed

## Problem
A traversal has no statistics before it starts. An n-way symmetric join stores no intermediate rows, so any probe order gives the same answer and the order can
change from row to row. Is changing it worth the bookkeeping?

## Options
Both are in `ProbeChoice`, selected by `ProbeOrder`.

- **Fixed, zero-knowledge.** Next comes the connected pattern with the fewest new variables; ties follow the query text.
- **Adaptive.** Look up the pattern with the lowest observed fan-out. If it has at most one match, take it; otherwise look up the other candidates and take the
  one with the fewest matches. An index gives the match count of a key in constant time.

## Measurement
`EvaluationBenchmark` with `-Dltq.liveQueries=1`: a generated homepage of 8,924 documents, already parsed, with a preview every 512 documents. JDK 17, AMD EPYC,
reserved cores while the other cores were busy. Thread CPU time in µs per document, three alternating runs. Both orders gave the same row counts.

| Query | Adaptive | Fixed |
| --- | --- | --- |
| `ORDERED`: 8 patterns, OPTIONAL with UNION, ORDER BY | 1.70, 1.67, 1.74 | 1.77, 1.43, 1.33 |
| `TOP_20`: the same with counts and LIMIT | 1.34, 1.66, 1.71 | 1.30, 1.30, 1.12 |
| `CONTAINS`: the city as a substring filter | 1.22, 1.29, 2.09 | 1.43, 1.41, 1.93 |
| `CYCLIC`: a cycle through a key with 16 values, which is written first | 0.56, 0.72, 0.76 | 5.75, 4.51, 3.73 |

Adaptive retains 5-7% more memory (1,619 KB against 1,528 KB for `ORDERED`), because trying a probe builds its index.

## Decision
Adaptive. It does not win on the homepage: by medians it is 19% and 28% slower on two shapes and 10% faster on the third, with much noise. That join is a tree whose
probes nearly all have at most one match, so there is no bad order to avoid. `CYCLIC` was written to have one, and there the fixed order is six times slower.
About 0.3 µs per document is a small price for not depending on the order in which a user writes patterns.

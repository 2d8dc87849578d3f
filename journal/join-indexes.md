# Join tables and indexes

## Problem
The aim for evaluation is 2 µs per document. The first version met it for one query alone (1.7-2.0 µs) but took 5-8 µs with 60 queries taking turns, as they do on
a loaded node. A profile put most samples on reads of hash buckets and of the rows that they point to: 60 queries hold 120 MB, far more than the caches.

## Options
Each pattern's solutions lie in one `int[]`. An index is one `int[]` of buckets and, only if a key repeats, one of links; it is built when a probe first needs it.

`EvaluationBenchmark ADAPTIVE ORDERED`, 60 queries of about 8,900 documents, JDK 17, AMD EPYC, alternating runs. The cores were reserved, but the others were
saturated and share the last-level cache and memory, so the spread is wide.

| Variant | µs per document | KB per query |
| --- | --- | --- |
| A. Every row is looked up in a unique index, to drop duplicates | 8.05, 5.51, 7.53 | 2,015 |
| B. No lookup for a row with a term id above all in its table | 6.10, 4.26, 5.06 | 1,635 |
| C. B, with six hash bits in each bucket so that a collision reads no row | 5.03, 4.07, 4.47 | 1,635 |
| D. B, with the term id as the bucket number for dense one-term keys | 5.15, 5.11, 4.43 | 2,028 |

Two earlier rounds gave A 4.96 and 5.61, B 6.29 and 4.30, C 5.36 and 4.70. One run with transparent huge pages and a pre-touched heap gave 4.14 against 4.31.

## Decision
B: a few lines, 19% less memory, and faster than A in most rounds. C beat B in four rounds of five, by 4-18%, which is less than the spread between rounds, and it limits a table to 2^26 rows. D was expected to win,
since it neither hashes nor compares; it did not, and its sparse arrays cost a quarter more memory. Neither C nor D was committed.

The aim is missed with 60 live queries. What remains is probably cache misses, so the next thing to try is one index per subject shared by all patterns of a star,
measured on an otherwise idle machine.

B was later replaced by a bitmap per key column, which also answers failing join lookups: see [executor-cost.md](executor-cost.md).

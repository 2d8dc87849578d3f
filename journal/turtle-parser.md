# A Turtle parser of our own

## Problem
A document may cost 25-50 µs in total, fetching included. Jena's parser takes more than that by default, and most of it when tuned.

## Options
`ParserBenchmark`: JDK 25, one thread's CPU time, three alternating rounds after eight for warm-up, on reserved cores of an otherwise saturated machine.
All three variants count the same number of triples. Jena's are only counted; the engine also interns every term, which Jena's output would still need.

| Parser | 18,485 simulated documents of 1,053 bytes: µs each | KB allocated | The hub, 9.4 MB: ms | MB allocated |
| --- | --- | --- | --- | --- |
| Jena `RDFParser` with defaults | 100, 99, 107 | 388 | 702, 845, 862 | 416 |
| Jena `LangTurtle`: one reused profile, no checking, IRIs parsed only to resolve them | 21.7, 16.1, 23.6 | 15.9 | 109, 101, 111 | 57 |
| `engine.rdf`, keeping all triples | 7.0, 7.1, 4.7 | 0.9 | 30, 52, 53 | 36 |

A query keeps only the predicates that it uses. With ten predicates of the homepage, the best of 150 passes took 2.1-2.4 µs per document in five of six processes.

## Decision
Turtle and N-Triples go from bytes to term ids without a `String` or a `Node`, and a dropped triple is validated but not interned. Jena's tokenizer
allows neither. All other formats stay with Jena.

The price is a grammar to maintain. `TurtleConformanceTest` runs the W3C suite, `TurtleFuzzTest` compares with Jena, and `ParserReuseTest`
checks that the state kept between documents changes no result.

## Tuning
Best pass of each process, in µs per document, with the predicate filter.

| Change | µs |
| --- | --- |
| Byte loops | 3.04, 3.10, 3.13 |
| Strings and IRI delimiters are searched eight bytes at a time; a repeated block of absolute `@prefix` directives is skipped by one comparison | 2.49, 2.63, 2.93 |
| Terms are interned in batches | 2.70, 2.73, 3.00 |
| Prefixed predicates are cached by their spelling (six processes; 2.42-2.80 without it in the same round) | 2.08-2.43, once 3.12 |

Resolving a leading `../` against the base, instead of rewriting the joined IRI, and ending a search with one more word instead of a byte loop, took
parsing and writing a block from 2.89, 2.06 and 2.42 µs to 2.03, 1.81 and 2.31 (side by side on a saturated machine). In a cluster's
profile the parser went from 7.1, 7.1 and 7.7% to 6.8, 7.2 and 6.7%. Both ranges overlap.

Batched interning copies each term once more, and so costs a little here, where the caches are warm and a batch is one document. It is kept for
the cold case in [executor-cost.md](executor-cost.md).

The simulator gives nearly all documents the same prologue, which is the best case for both caches. Where consecutive documents declare different prefixes, both miss and are
refilled; that case was not measured.

## Graphs, and objects that are dropped
TriG and N-Quads now use this parser too, since Community Solid Server labels TriG as Turtle. Only RDF/XML stays with Jena.

Most triples of a document are dropped, but their objects were still expanded and copied. `ObjectSkipper` validates the usual forms in place. With a cache of short prefix
names and one encoding of the URL instead of two, `ProjectionBenchmark` went from 1.90-2.08 to 1.54-1.71 µs per document (nine processes each, on a machine of its own), and allocation from 334 to
271 bytes. The three were measured together. On a busy machine the difference was not visible.

150,000 mutated documents showed two differences from Jena, both in IRI resolution. Jena keeps `/.` before a path that starts with `//`, against RFC 3986. This parser keeps the dot
segments of a path without a leading slash, as under a `urn:` base, where RFC 3986 removes them.

Scanning IRIs, names and indentation by words, and a flat predicate cache, are measured in [deferred-documents.md](deferred-documents.md).

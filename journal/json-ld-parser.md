# A JSON-LD parser of our own

## Problem
JSON-LD went through Titanium on the executor's parser pool: one pass to hide percent signs from it, then a JSON tree, an expanded tree, a node map,
Jena triples and an index of all of them. A document of 20 KB cost 18 times as much as equal-sized Turtle. None of those structures could be measured or bounded,
and only expansion could be stopped, so 20 MB of `[{},{},...]` exhausted the heap a minute after its query had ended.

## Options
| Option | Why not, or why |
| --- | --- |
| Keep Titanium behind a size limit | The limit would have to lie below ordinary documents, and the cost stays |
| Titanium for contexts, own code for the rest | Its contexts copy all terms for each extension, decode percent signs and cannot be charged |
| Jackson's streaming parser | `@context`, `@type` and `@id` may follow the members that they affect, so objects would be buffered anyway. Not built |
| **A token list over the body's bytes** | Eight bytes per value, random access, no strings. The same UTF-8 validation and positions as Turtle |

Expansion and conversion to RDF are one walk over the tokens, which feeds the collector of the Turtle parser. So owners project JSON-LD too, and a scalar
with a dropped predicate costs two lookups of its key. Contexts are read as Jackson trees and compiled into layers. A layer is cached by its parent and
the bytes of its source, unless computing it used the document's URL.

Owners have no remote contexts, because those are fetched with the query's credential and freshness. They return such a body whole, and the executor parses it on the query's thread.

## Measurement
`FormatBenchmark` on a machine of its own, three alternating runs, in µs of process CPU per document without the network:

| Document | f72c94a | Own parser |
| --- | --- | --- |
| Turtle, 20 KB | 126, 109, 109 | 109, 94, 100 |
| JSON-LD, 20 KB | 1,948, 1,967, 1,895 | 192, 236, 207 |
| JSON-LD, 1 KB | 121, 117, 115 | 14, 14, 14 |
| The same with a remote context of 2,500 terms | 279, 298, 270 | 22, 28, 23 |
| 20 KB with that context | 2,320, 2,416, 2,292 | 238, 281, 263 |

In those runs an owner scanned a body before it found the remote context. It now looks at the first bytes, which gave these
medians and ranges of three runs of `FormatBenchmark 2`, on four cores of an AMD EPYC with JDK 25:

| Size | Turtle | JSON-LD | JSON-LD with a remote context of 2,500 terms |
| --- | --- | --- | --- |
| 1 KB | 9 (9-10) | 14 (13-18) | 20 (19-21) |
| 20 KB | 99 (91-100) | 190 (187-225) | 226 (217-226) |
| 70 KB | 318 (298-319) | | |
| 500 KB | 2,373 (2,104-2,384) | | |
| 600 KB, in the pool | 3,132 (3,118-3,529) | | |

### Through real nodes
`benchmarks/formats/run --pods 300`: three nodes that share four cores of a busy machine, JDK 25, nginx over HTTP/2. Each figure is the nodes' CPU time in µs per document
over 10 s at 1.5-2 queries a second, so it includes their idle cost. The variants alternated five times after 50 s of overload; the first round, which still compiled, is omitted.

| Document | µs | Median against Turtle of 20 KB |
| --- | --- | --- |
| Turtle, 20 KB | 314, 286, 278, 248 | |
| JSON-LD, 20 KB | 396, 433, 424, 404 | 1.5 |
| JSON-LD, 20 KB, remote context of 2,500 terms | 553, 513, 538, 488 | 1.9 |
| Turtle, 60 KB | 465, 453, 446, 418 | |
| Turtle, 70 KB | 508, 579, 564, 518 | |

70 KB cost 3% more per byte than 60 KB. To tell a step from noise, one node read 50, 60, 70 and 80 KB: the medians of three rounds were 321, 391, 415 and 511 µs, or 5.9-6.5 per KB.
The response cache always stores a body from 64 KiB on, but with `--cache-size-mib=0` they were 357, 376, 441 and 511. These runs include one change, whose gain is below the noise:
a body's buffer no longer doubles just before it grows to its final size.

A first attempt with 1,000 streams per connection and queries of 8,050 documents saturated nginx, and was discarded.

## Agreement with Titanium
`JsonLdFuzzTest` generates documents with scoped and remote contexts and every container. The first 3,000 gave 163 disagreements. Shrinking them left two
errors of ours: the key of a type map is not relative to the base, and `@set` in a list container makes a nested list. The first fix of the second was wrong
under type-scoped contexts. A run of 120,000 later caught a third, which an optimization had introduced: a repeated type applies its context twice. The rest were Titanium's, or deliberate:

- It throws on `"@graph": {}`, reads a node reference in `@graph` without the type-scoped context, and rejects `@reverse` after a reverse term but not before one.
- It turns an `@id` with a space, or one such as `@reserved`, into the base IRI, which invents a triple. The specification drops it.
- It honours `@base` in a remote context if that is an array.
- It rejects a node with two different indexes. No triple has an index, so we do not compare them.

The W3C JSON-LD suite was not available, and has not been run.

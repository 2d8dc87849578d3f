# Sharing compiled JSON-LD contexts

## Problem

With a context of 250 terms in each pod, a document cost 407 µs of CPU time, against 37 for Turtle. Each query compiled 1,150 contexts. Those
exceeded its 8 MiB for compiled contexts, so it dropped and compiled them repeatedly.

## Options

| Key of a node-wide cache | Outcome |
| --- | --- |
| The URL, with the response's lifetime | Not built. It is a second HTTP cache, with its own rules for freshness and sharing, and pods that run the same app share nothing |
| The hashes of all contexts that one imports | Not built. They are unknown before compiling |
| **The parent, and the hash of the body that the query has fetched** | Chosen |

Each query still requests its contexts, so the owners' caches alone decide who may have which version, and a hit cannot change a triple. Only its timing could reveal
something, so the key of a body that needed a credential includes the user.

An entry lists the further contexts that were read for it. A hit needs the query's own versions of those to be equal, and asks for a missing one just as compiling would.
The key has the context's URL only if that was used: for a relative reference, or by a term with a scoped context. A context that is applied
on top of an inline one, or uses its document's URL, is not shared. A query also holds equal bodies once, so 5,000 pods' contexts no longer exceed its 32 MiB.

`JsonLdFuzzTest` now uses one cache for all its documents, whose contexts have the same URLs and different bodies.

## Measurements

`benchmarks/formats/run --nodes 2`, with heaps of 3 GiB and JDK 25, at 3 queries a second. Other work loaded the machine twofold. The figures are the nodes' CPU time in µs
per document in three alternating rounds of 10 s, and include one context request for every seven documents. The earlier release was not run beside it.

| Documents of 1 KB | µs |
| --- | --- |
| Turtle | 54, 54, 51 |
| JSON-LD, an equal context in each pod | 110, 102, 101 |
| JSON-LD, a different context in each pod, the same in each query | 367, 319, 328, and over half `busy` |

The last row missed the cache. A context counted as 180 KB, of which 127 were its JSON tree, so 1,150 did not fit 96 MiB. Only a scoped context retains that tree, and it now counts only then.

After that change, at 2 queries a second and on a machine that was loaded two- to threefold:

| Documents of 1 KB | µs |
| --- | --- |
| Turtle | 74, 63, 108 |
| An equal context in each pod | 120, 130, 132 |
| A different context in each pod | 113, 139, 194 |

In the third round another test shared nginx's cores, and most queries of the first and last row ran into timeouts. The other rounds give 1.5-2.2 times Turtle.

## What remains

A context that the node has not seen costs a compilation, which the first table puts at about 1.6 ms for 250 terms on that machine. With millions of different contexts, most
would miss. Compiling a term only when a document uses it would help, but the specification fails a document for any invalid term.

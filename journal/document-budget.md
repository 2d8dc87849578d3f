# What a document may cost

## Problem
Bodies of 64 KiB or more, and all JSON-LD, were indexed whole in an unbounded queue. Their memory was charged only afterwards, and their time never.

- 250 Turtle documents of 2 MB ended a query of 250 rows with `memory_limit_exceeded`.
- A parse went on after its query had ended, and deadlines did not see the wait for the pool.
- A document of 70 KB cost twice one of 60 KB before the network, and then crossed the cluster whole.

## Design
**Work, not time.** Every parser charges the bytes of the terms that it builds, and the size of the contexts that it compiles, to one collector. Every 64 KiB
the collector checks the limits and the cancellation flag. A limit on CPU time was the alternative. It allowed 10 s for a document of any size, and depends on the machine.
A first version charged only results, and missed long bases and terms that resolve to short IRIs.

**Three attempts with growing budgets.** An event loop allows 4 MiB of work. The pool reserves six times the body before it starts, and if that is too little, the limit
for one document. Reserving while parsing would have blocked threads that hold memory; starting again wastes at most the smaller budget.

**Indexes keep only the query's predicates.** Replacing indexes by blocks of triples would have left one path, but a block repeats IRIs and cannot be searched by constants, so each
query near a hub would scan it. The price of filtering is one index per query template.

**Owners project up to 512 KiB**, about 1 ms. The block is limited to 128 KiB as before, and is remembered for the response's other readers.

**Waiting bodies have a budget.** A query with a backlog sends no requests, but that does not stop a burst, because sizes are unknown when requests leave. Parsing on the delivering
thread would have been true backpressure, and would have stalled a network loop for seconds on RDF/XML. Flow control from the executor through the owner to the pod was not built.
So a body that does not fit is dropped, and requested once more after its space is reserved. Contexts are exempt: the bodies that wait for one can fill the budget.

Jena's RDF/XML parser has no hook for memory, so a SAX pass measures the depth and the longest literal first.

## Measurement
`FormatBenchmark` on a machine of its own, three alternating runs, µs per document:

| Turtle | f72c94a | After |
| --- | --- | --- |
| 60 KB | 354, 333, 323 | 268, 279, 266 |
| 70 KB | 655, 708, 649 | 310, 325, 313 |
| 500 KB | 4,315, 4,370, 4,259 | 2,163, 2,350, 2,216 |
| 600 KB, in the pool | 5,196, 5,098, 5,417 | 3,390, 3,359, 3,375 |

A step of about 1.25 per byte remains at 512 KiB, plus the body's transfer.

Three nodes with heaps of 1 GiB, against nginx on a saturated machine; one run each, so the times are only a guide:

| Input | Result |
| --- | --- |
| 250 documents of 2 MB | Complete in 0.6 s; 6 were requested twice |
| 10 JSON-LD documents of 30 MB | Complete in 2.6 s; 6 were requested twice |
| Two queries a second, each over 8,000 JSON-LD documents of 20 KB | 30 of 30 complete, the slowest in 0.4 s |
| 20 queries, each over 100 bodies that expand to 21 MB of `[{},...]` | 12 `busy`; the others list all 100 as `too_large`. Of 12 ordinary queries meanwhile, 11 were complete and one `busy` |
| 10 bodies that expand to 210 MB | `too_large` in 0.2 s |

No node failed or logged a warning. An owner's time for hashing and projecting is bounded per body, but is not charged to the query.

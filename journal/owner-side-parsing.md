# Bodies or triples between nodes

## Problem
An owner first returned each body, and the executor parsed it. Nearly every document crosses the cluster, at about 1,080 bytes with
its request, and a homepage uses little of each. In a profile of one of 60 nodes at 250 homepages a second, the parser was a quarter
of a query's time on its one thread. Those machines' network tunnel also charged about 5 µs of CPU per KB, outside the process.

The alternative had been dismissed on three wrong guesses: that bytes were nearly free on that network, that recovery needed bodies
(it [pins triples](pinned-documents.md)), and that the only real gain was one parse per shared document.

## What was built
Commit 33210c7 has owners parse. Its parent, 84a4a14, is the other side of the comparison.

- A session carries the query's predicates. Equal sets are one object per node, and a connection sends one only when it differs from the
  last, so the feared per-query state at owners is one reference.
- The pod's event loop parses the body right after hashing it, and writes a block of the triples with those predicates.
- The executor interns the block's terms. Its cache of hot documents holds blocks, by URL and predicate set, so a hit needs no parsing.
- Bodies remain for whatever must not run on the owner's event loop or cannot be filtered: 64 KiB or more, syntaxes other than Turtle and
  N-Triples, and queries with a variable predicate or over 255 predicates. So do malformed bodies, whose error the executor reports; URLs not in
  normal form, since the base IRI is the query's spelling; and blocks over twice their body's size.
- An older owner skips the predicates' frame and returns bodies, and an older executor sends none. No version change was needed.

The first block format had whole terms and 16-bit indexes: 432 bytes per request and result (one run). Omitting a term's common prefix with the
document's URL, the XSD namespace and the indexes gave 281. The mean block is 150 bytes; the rest is the URL, the hash and framing.

## Measurement
Six nodes on 24 cores of one otherwise idle machine (AMD EPYC, JDK 25), mutual TLS over loopback, 150,000 pods over HTTP/2.
`ltq bench --rate 30 --warmup 70 --duration 30 --load-seed 1 --verify`, alternating three times, with 910 queries a run. All six runs verified.
Shares are from a CPU profile of all nodes. The executor's time per query is its share times the total, so it includes a little of the coordinators' time.

| | Bodies | Triples |
| --- | --- | --- |
| Peer bytes per remote request | 1,083, 1,085, 1,084 | 281, 281, 281 |
| CPU per document, µs | 50.0, 47.2, 43.6 | 45.0, 43.0, 46.4 |
| Query slices, % of the profile | 22.5, 23.1, 22.8 | 16.6, 16.3, 16.8 |
| Executor CPU per query, ms | 97, 94, 86 | 64, 61, 68 |
| Writing to and decoding from peers, % | 10.0, 10.1, 10.3 | 7.6, 7.6, 7.5 |
| The Turtle parser, % | 6.9, 7.4, 7.0 | 7.7, 7.9, 7.6 |
| p99 over the floor: first result | 1.69, 1.62, 1.50 | 1.43, 1.75, 1.74 |
| 90% of rows | 1.97, 1.93, 1.90 | 1.91, 2.11, 1.96 |
| End | 1.73, 1.52, 1.84 | 1.55, 1.78, 1.82 |

## Decision
Owners parse. That removes 74% of the peer bytes and 30% of a query's time on its thread. The process's total CPU fell by 5% at the median,
which is within the spread; the profile supports about 3%. Latency did not change on this machine, which had idle cores. At the tunnel's
price the saved bytes are worth another 4 µs per document, by calculation.

One more guess was wrong: a body in the processor's cache parses no faster, because the executor had already prefetched it.

The cost is that a busy owner now also parses, and does so for each read that its cache serves. Caching blocks at the owner was not
built: at most a quarter of the parses are repeats, which is 2% of the profile. Queries with different predicates no longer share an
executor's hot copy of a document.

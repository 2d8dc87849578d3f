# What a row pins in the log

## Problem

A row that was sent must still be right after a crash, although documents change. The documents that support it, and
those by which the rule reaches them, are therefore logged before it. The first design logged their bodies. Its
arithmetic was poor in two places:

- Any document may come to support a row until the query ends, so bodies stay on the heap: about 9 MB per homepage, which
  the collector copies for each of some 60 running queries.
- A row that shows only a hub's name would log the hub's whole body, with 200,000 links, three times.

## Decision: pin triples, not bodies

A pin holds the manifest entry and the triples that can affect this query: the union of the evaluator's selectors and the
rule's. The query keeps exactly those anyway, as integers, to walk a document again in a later state. So:

- no body or remote JSON-LD context is retained for a pin, or logged;
- recovery parses nothing, so blank node labels and the triples themselves cannot differ, even under a newer parser;
- after the copy, large and small documents take one code path, and a query does not keep a shared index alive.

The cost is that the copy is eager. A query with a pattern or a later step that matches a hub's links by predicate alone,
such as `?a ex:follows ?b`, pays for them even if no walk arrives at the hub in that state. Probing the index in place would
save only the rule's part of that, since the join has to receive the same triples. The design with bodies was not built.

## The whole derivation is pinned

Following `discoveredFrom` back to the seed is not enough. A list may be found first by a short route, in a state that
does not follow its items, and later by a longer route that does. A successor that has only the short route pinned, and
finds the longer one changed, never reaches the item. Each (term, state) therefore records the visit that found it, and
that chain is pinned with its redirects.

## What the tests detect

`RandomizedExecutionTest` serves a new version of a document on every request, and crashes one to three times at every
log position, with the last record lost or durable. 2,000 seeds passed. Four defects were then introduced on purpose:

| defect | detected by |
| --- | --- |
| pinned documents do not count toward `maxDocuments` | the 4th random seed |
| rows that need a closed document set are committed before the manifest | the 2nd random seed |
| a step ignores the supplying document | the 13th random seed |
| only the `discoveredFrom` chain is pinned | `RecoveryTest` alone; none of the 80 default crash seeds |

## Cost

`ExecutionBenchmark 0 60 64` runs a homepage of 9,249 documents of about 0.9 KB and 346 rows on one thread, from memory.
JDK 17, last of 60 runs in each of three processes, on reserved cores while the machine's other cores were busy. The hub
column is `200000 6 64`: the last three runs of one process, 49,950 documents read.

| | homepage | through a hub |
| --- | --- | --- |
| time per document, with parser, join and the fake fetcher | 8.6, 6.4, 9.3 µs | 18.4, 17.9, 17.8 µs |
| of that, log and manifest | 0.7, 0.5, 0.8 µs | 1.8, 1.6, 2.4 µs |
| longest slice | 2.5, 1.9, 2.6 ms | 37, 34, 54 ms |
| peak memory, as the engine estimates it | 4.8 MB | 80 MB |
| retained after the end | 508 KB | 5.1 MB |
| log | 467 KB | 7.8 MB |

In a sampled profile of the homepage at 8.5 µs, traversal, scheduling, log and manifest had a third of the samples inside
slices, or about 2.8 µs; the parser had another third, the fake fetcher a fifth and the join an eighth.

The aim of 400 KB per finished homepage is missed. Hashes alone are 296 KB, so compression could gain little.

The cause of the hub's longest slices has not been isolated. Sorting its edges, encoding its pin and growing hash tables are
each one step, and collector pauses count too.

## Many queries through a hub

Fifty such queries would need 4 GB, and the growth starts with one response, after admission. Ending some with an error
would degrade accepted queries, so they take turns: copying more than 50,000 triples from one document needs a permit, and
the deadline is paused during the wait. With a 2 GB heap, which gives five permits, 50 simultaneous hub queries all ended
partial with their full budget used, the last after 15.6 s of simulated time.

The heap after a full collection exceeded the engine's estimate by 10% for 50 running homepages, by 19% for the hub
queries, and by 17-19% after their ends.

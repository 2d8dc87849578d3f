# Small requests that denote much work

## Problem

A query of 239 KB used a prefix of 120 KB in 20,000 names. That is 2.4 GB of IRIs, so the node ran out of memory, the client tried the next one, and all
nodes exited. Separately, a cross product of seven patterns ran for 27 s after it was cancelled, because only fetching looked at timeouts.

## Expansion

A limit on the length of one IRI was the obvious fix, and leaves the kind open. The same multiplication is available through `BASE`, through a long subject,
variable or literal that `,` repeats, through the steps of a path, through `reachability.path` and through a parameter. The parser therefore charges
the query's written-out size as it goes, against 2,097,152 characters. That admits 10,000 seeds of 200 characters, the most that a request may have.

Repetition continues after the parser, wherever a term that is stored once is written many times:

| Where | Bound |
| --- | --- |
| The plan's description, with a filter copied to each branch of a union | 1,000 characters per expression, 65,536 in all |
| A preview of 10,000 rows that share a long literal | It ends before 8 MiB |
| One row with a long literal in hundreds of variables | The limit on all rows applies to each as JSON |
| Many readers of one large row or preview that stop reading | An eighth of the heap size per event loop; then the longest-stalled connection closes |
| Graph writers, which buffer decoded triples | Equal terms share one object |

Failing a query after a few takeovers would stop any input from killing node after node, but was rejected: it cannot tell the cause from the queries that ran beside it,
or from those of a rolling restart, and on three nodes it would come too late.

Thirty simultaneous copies each of the prefix query, of one ten times its size and of the wide row left three local nodes with heaps of 1 GiB running.

## Timeouts and cancellation

A partial answer must still equal the query over the documents read, so evaluation cannot simply stop and call its rows partial. It gets an allowance, and then
the query ends with an error. The allowance is counted in steps, 4 million plus 16 per step of traversal, since a limit in seconds would fail ordinary
queries on an overloaded node or after a collection pause. For the same reason, once fetching has stopped, only the query's own running time counts toward `timeoutMs`.

On a busy development machine, seven unjoined patterns with `timeoutMs: 1000` ended after 1.1 s, and after 1.4 s with a hash function in a filter. The price of counting
own time only: thirty expensive queries submitted together took up to 41 s to use their 10 s each.

## Evicted bodies still filled the heap

`ExhaustionTest` lost a node once on a busy machine. Four senders of incomplete bodies reproduced it within 15 s on a heap of 768 MiB: 25 degenerated or
full collections, then `OutOfMemoryError`. An evicted connection leaves the account at once, but closes in a task, which the event loop runs only after it has read up to
1 MiB from each ready connection. A late loop has thousands of those. It now reads once from each, at most 64 KiB. The same senders then opened 87,016 connections in 25 s
without such a collection, and 27 MB of byte arrays were live (one run each).

## Still open

`/sparql` holds a decoded row for each of up to 64 slow readers, and all triples of an RDF/XML or JSON-LD result, outside any query's account.

An event is encoded as a whole on an API event loop. When 150 readers asked three nodes for one row of 49 MB and stopped reading, every node survived, but one
answered nothing for about 17 s. Encoding a row in pieces, straight from its dictionary, would remove both that delay and the need to close connections.

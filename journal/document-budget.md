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

## Overload by bodies that the executor parses
The test above used inline contexts, which owners parse. `benchmarks/formats/run` then offered homepages of 8,050 documents that only the executor can parse. There were three faults.

- **Admission saw no queue.** Queries take turns on a loop and in the pool, so a probe waits for one slice of each: ten queries with 18 s of parsing queued showed about 5 ms.
  The probe of the pool's executor saw nothing, because `ParserPool` has its own queue. So the window grew under overload.
- **Deadlines counted the wait.** A wait for the query's loop extended nothing below 40 ms per turn, and one for the pool only while the query had no thread at all.
- **Bodies below 64 KiB were charged to no budget** while they waited for their loop.

`ParserWait` now sums the time for which a query with unparsed bodies waits for either kind of thread. It extends that query's deadline. Its sum over all queries, per second, is the
number that wait, which is admission's queue `bodies`: the window shrinks from two per loop on. A query alone waits for nobody, so it cannot get others refused.
Every unparsed body is charged on arrival, and a query expects its unread responses to have the mean size of its earlier ones, so most bodies are no longer requested twice.

| Rejected on paper | Why |
| --- | --- |
| The age of the oldest unparsed body as the delay | One query over large documents would make the node refuse everyone |
| Treating such queries as compute-bound | That bucket holds 0.4 s per loop, less than one of these queries, so it would refuse at half load. It also needs a prediction |
| Refusing by the fill of the body budget | Two queries of one user fill it |
| Extending the deadline by every wait for a loop | Each ordinary query would send deadline updates to all owners |

One node on four cores of a shared machine, with a heap of 2 GiB, JDK 25 and nginx. One run each, with the loads one after another on the same node, and not in the same order. The changes were not measured apart.

| Documents | Offered per second | Before | After |
| --- | --- | --- | --- |
| JSON-LD, 20 KB, one remote context | 6 | 29 complete in a median of 12.9 s, 91 `busy` | 35 complete in 3.2 s, 145 `busy` |
| The same, 60 KB | 4 | no `busy`; 47 of 48 streams cut | 11 complete in 25.6 s, 49 `busy` |
| RDF/XML, 20 KB | 2 | no `busy`; 20 of 20 `deadline` after 43.6 s | 6 complete in 24.6 s, 34 `busy` |
| JSON-LD, 20 KB, a context per pod | 6 | | 19 complete in 5.3 s, 71 `busy` |

The window counts documents, not their cost, so the first burst of such queries is accepted whole and is slow.

### What the first fix missed
Three nodes on the same four cores still ended 9 of 9 RDF/XML queries by `deadline`, since a task that had a thread seldom had a core. A task's elapsed time beyond its CPU time
now counts as a wait, and so does the part of a query's share of the body budget that others hold. Afterwards 19 RDF/XML queries of 2,100 documents were complete and 41 `busy`.
Those of 8,050 still ended by `deadline` on cold nodes, where their own parsing probably exceeds the timeout.

With Turtle of 600 KB, 420 documents a query and six queries a second on one node, 30 of 40 accepted queries still ended by `deadline` (49 of 60 before this second change).
A transfer that waits for the HTTP client's buffers extended no deadline. In one trial, `SentRequest.recordBlockedTime` reported that time as a pool delay: 48 were complete and 72 `busy`,
but after a median of 67 s. It was not kept at first, because admission still does not see that queue, and a query would extend its deadline by blocking its own transfers.

`LargeDocumentTest` then exhausted the heap once. Its node has two cores, where `CompletableFuture` decompresses each body on a new thread. The common pool now bounds them.

### Waits for the HTTP client's buffers
That trial is now the rule, since a slow and complete answer is better than a partial one. A blocked transfer's time is a pool delay, like a wait for a connection, and shares its limit of 60 s
per query and owner. That limit bounds what a pod gains by sending slowly: a transfer that has its window adds nothing, but it can block others.

`benchmarks/formats/run --nodes 1 --pods 60`, on four cores of a shared machine, one run per row, for diagnosis:

| Load | Complete | Partial | `busy` | Median |
| --- | --- | --- | --- | --- |
| `turtle-600:6:10` | 37 | 0 | 23 | 46.9 s |
| `turtle-600:6:20` | 25 | 32 `deadline` | 63 | 69.7 s |
| The same again | 3 | 6 `deadline`, 13 `timeout`, 50 both | 48 | 69.1 s |

The longer overload was accepted beyond what 60 s of extension cover, because admission did not see this queue. Most requests were also wasted: 54 s into the last run,
17,680 documents had caused 296,162 retries. The next section fixes both.

| Rejected on paper | Why |
| --- | --- |
| Only the total limit of 300 s | One slow pod could hold a query five times as long |
| Counting these overdue queries as a stall in admission | One slow provider could make the node refuse everyone |
| No requests to an origin that has blocked transfers | One pod would delay the small documents of its whole provider |

### Retries wait for a window, and admission sees the queue
A body beyond the budget for initial windows was reset and requested again at once. In `BodyBacklogTest`, 2,048 stalled bodies caused 4,631 and 6,322 retries within 3 s, and now none.

- **`DeferredRetries`** withholds the failure until a window is reserved for the whole body, and the repeated request takes that window. Windows are shared by user, so a bystander does not wait behind another user's queue.
- **`BodyBacklog`** counts the users whose bodies have waited for a second. From one user on, the node refuses background queries, which include those of a user who has much running. From three on, the
  backlog is widespread and it refuses all. The count is 0 while less than the budget is transferred in 8 s, since slow pods then hold it. These three values were not tuned.

`benchmarks/formats/run --nodes 1 --pods 60 turtle-600:6:20`, on four cores of a shared machine, for diagnosis. The versions did not alternate, and each second load followed the first on the same node:

| Version | Complete | Partial | `busy` | Median | Retries |
| --- | --- | --- | --- | --- | --- |
| Before | 6 | 114 | 0 | 69.0 s | over 500,000 |
| Second load | 16 | 104 | 0 | 69.0 s | |
| Deferred retries alone | 73 | 0 | 47 | 35.7 s | 4,881 |
| Both changes | 31 | 0 | 89 | 19.6 s | 961 for both loads |
| Second load | 37 | 0 | 83 | 11.9 s | |

| Rejected on paper | Why |
| --- | --- |
| Repeating once space is free, without a reservation | All waiting requests would leave for the same space |
| Reserving only an initial window | That budget is not shared by user |
| Only `hasWidespreadBacklog` | It must ignore one user, and the benchmark is one user |

**Limits:** the first burst is still accepted whole. A retry that needs no window leaves its reservation unused for 2 s, because looking for one would add work for every small document.
Each overdrawn body costs an RST_STREAM frame, and Netty's server closes a connection at more than 200 within 30 s. Its other requests are then repeated as bystanders, and its windows become free.
That made the assertion of no retries fail in 3 of 12 repetitions, exactly those with a closed connection; in 12 of 12 with a limit of 50, and in none without a limit. Each case now has its own test.
One user's queue also refuses other users' very large queries and bursts of a new template. A slow pod can count as load if other large bodies supply the throughput.

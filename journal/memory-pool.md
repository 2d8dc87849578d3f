# One pool for the heap

## Problem

Ten classes limited memory separately, and their limits added up to about 135% of an 8 GiB heap. Exhaustion was not reproduced, but
[an earlier sum](fault-testing.md) had caused it. At the same time a query stopped near 250,000 documents, at 256 MiB, however empty the heap was.

## Options

These were judged from the code.

| Option | Outcome |
| --- | --- |
| Lower the fixed limits until they add up | Every consumer gets half, although they seldom peak together |
| Reserve each allocation in one pool, and wait there | A lock per document. Each consumer also has its own reaction to a full budget, which a common wait does not fit: refetching, withholding a window, closing a reader, refusing a read |
| Recompute the limits on a timer | A wake-up costs 100-350 µs on virtual machines, and a burst between two ticks is unbounded |
| **Consumers read a limit, which the pool recomputes when some usage has moved by 1/512 of the capacity** | Chosen |

A consumer reads a volatile field where it read a constant, and its counter has become the account's. The response cache and the queries' total already
had an atomic counter, so a small document costs no further lock or atomic operation. The classes remain, as the policies that divide a limit among queries, users or connections.

## Accounts

The capacity is 70% of the heap. The figures are percentages of an 8 GiB heap.

| Working memory | Guaranteed | Maximum |
| --- | --- | --- |
| Running queries, with their unparsed bodies | 40 | 40 |
| Windows of bodies in transfer, and arrived bytes | 2.1 each | 8.3 each |
| Bodies announced to another node | 3.1 | 12.5 |
| Documents being indexed | 0 | 2.3 |
| Logs being read | 2.5 | 10 |
| Unsent responses, and decoded rows | 3.1 each | 12.5 each per event loop |

| Cache | Maximum | Shrinks |
| --- | --- | --- |
| Retained documents | 8 | At once |
| Document indexes, compiled contexts | 3.1, 1.6 | At once |
| Pod responses, replayable results | 6.3 each | At their next periodic sweep |
| The executor's copies of large and of hot documents | 1.6, 0.8 | At once, and at the next sweep |
| Ended queries | 10 | At their next periodic sweep |

Caches leave 64 MiB of the capacity unused, or an eighth of a heap below 512 MiB, and begin to shrink when working memory passes 31%. They may use the unused guarantees, and other working memory may not. A query cannot
wait for memory, so lowering the queries' limit would fail accepted ones. The replayable results poll because closing one takes the lock of the announced bodies, whose holder may be the revoking thread.

Outside the pool, under limits of their own, remain: idempotency keys and proofs (12.5% at worst), tokens and keys (about 10%) and request bodies (3% per port).
With all of those full as well, the sum is still about the whole heap.

## Large queries

The limits on memory and CPU time grow with the documents that a query has reached within `maxDocuments`. Scaling by `maxDocuments` alone would let
a cross product over ten documents take 2.4 GiB. A query stops fetching, and ends as partial, before it needs memory that other queries hold.

## Measurements

These ran on two busy cores that also ran the pod server, with JDK 25.

| Script | Result |
| --- | --- |
| `load-million-documents`, one node with an 8 GiB heap | `complete` with 1,010,101 documents in 106 s and 398 MiB. All 84 small queries beside it were complete, 90% within 0.3 s |
| The same under `demand`, on a more loaded machine | `complete` in 163 s and 424 MiB; 90% of the small queries took 0.9 s |
| `load-all-memory-consumers`, two nodes with 512 MiB | Working memory peaked at 227 MiB, and the caches' limit fell to 131. Their sum peaked at 360, for a capacity of 358 |

Two further runs of the last script, with JDK 17 on a machine that was loaded threefold, had sums of 344 and 366 MiB. No node exited, but 14 streams and 1 were cut, and some calls
got `unavailable`; the cause was not traced. In every run, admission refused most queries, so the consumers did not all reach their maxima together. `MemoryPoolTest` covers that case without a heap.

A fourth run logged the collector. Working memory reached 278 MiB and the caches' limit fell to 76. Full or degenerated collections left 326-365 MiB, which agrees with the
accounts, but the longest paused a node for 0.7-0.9 s. So a full pool is not free on a small heap and starved cores, and [a later run exhausted the heap](bugs/full-pool-exhausts-small-heap.md).

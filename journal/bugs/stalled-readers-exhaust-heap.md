# Stalled readers of a large row exhausted a node's heap

**Found by** `ExhaustionTest.survivesStalledReadersOfLargeRow`, which failed in two of three runs. It is a regression from
[counting a query once](fast-reader-evicted.md): before, each reader was charged the whole query, which closed most of them.

**How it showed.** With 1,500 stalled readers, a node with 768 MiB left and rejoined the cluster repeatedly, and then exited with
`OutOfMemoryError`. The next test, `requestsNoneOfFourHundredEndlessBodiesRepeatedly`, then had no `end` event because its only node was down.

**Causes.** In class histograms, the live byte arrays stayed at 240 MB while the sockets' buffers filled, and then grew to 690 MB,
by about 9,000 arrays.

- `ResponsePump` and `ForwardedCall` wrote until `writeQueueFull`. Vert.x reports that only when 16 messages wait in a queue of its own,
  ahead of the channel where `ResponseLimiter` counts. So a stalled reader held 16 uncharged chunks, each in an array of 64 KiB.
- The row that a reader was sending was not charged, nor was its encoder's buffer.
- Readers share a long term through a weak reference, but an encoder referenced only the term's strings. After each collection, the
  next reader decoded another copy. This was the first guess, but the growth came long after the last reader had started.

**Fix.** Both writers wait for each chunk to reach the socket, so one chunk is unsent. An encoder keeps no buffer between chunks. `JsonAppender`
references its row and charges it to a `RowBudget`, a long term once for all readers. Beyond its limit the slowest reader closes, and its row is dropped at once.

The first attempt charged the rows to `ResponseBudget` itself. One row of 40 KB then cut a download that alone exceeded that budget,
as an independent test of the fixes, run by a model, showed with `load-wide-row-cuts-download`.

**Cost.** A row of over 32 KiB counts with two bytes per character while it is sent. Such rows may take another eighth of the heap per event loop.

**Tests.** `StalledReaderTest`, `JsonAppenderTest`, `ResponseBudgetTest`.

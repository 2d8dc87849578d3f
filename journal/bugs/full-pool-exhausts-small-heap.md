# A full memory pool exhausted a small heap

- **Found by** `load-all-memory-consumers`, which loads every consumer of [the memory pool](../memory-pool.md) at once. With 512 MiB, a node exited with `OutOfMemoryError` in one run of several.
  With `HEAP_MIB=384` it did in two of three.
- **Cause:** five heap dumps, two of them at the exit, showed memory that the pool did not count. At one exit, the queries' account had 92 MiB while they held about twice that.

| Uncounted | Largest size seen, MiB | Fix |
| --- | --- | --- |
| Finished indexes that wait for their query's next slice. They were bounded only per query | 84, partly counted | Beyond one document's limit in all, a query that holds an index gets no further one |
| A 64 KiB chunk of a dictionary and its header exceed a quarter of the collector's region of 256 KiB | A third of the dictionaries, by calculation | Chunks are 64 bytes shorter |
| The largest buffer that a query's log record had needed | 22 | A buffer above 64 KiB is dropped with its record |
| A document while it is being indexed | 8 | The reservations have an account |
| The executor's caches of large and of hot documents | 7; each may have 32 | Each has an account |
| Small results that wait for their query, fixed tables, and records on their way to the log | 36, 14 and 8 | Not counted. The caches leave 64 MiB of headroom |

The changes were measured in two groups, not singly. The figure is the most that a full collection left, in MiB, with JDK 17 on four cores that other work shared.

| Version | 512 MiB | 384 MiB |
| --- | --- | --- |
| Before (97f8f3a0) | 458, 388, 439, 418 | Exit, exit, 299 |
| All but the bound on finished indexes | 396, 411, 354, 371, 397 | 317, 325, 295 |
| All | 332, 350, 368, 347, 334 | 286, 311, 311, 329, 313 |

**Failed:** taking the headroom from the whole capacity left 341-397 MiB. But the guarantees then filled the pool, so responses could borrow nothing, and 20-34 slow streams a run were cut instead of 0-3.

**Tests:** the script, `ParserPoolTest`, `MemoryPoolTest` and `HotDocumentCacheTest`.

## What remains

A query's unparsed bodies count only from its next slice, though their own budget bounds them. And 384 MiB is not enough with JDK 25, on four shared cores at 0.4.0:

| Heap, MiB | Runs | Exits | Peak of working memory | Most that a full collection left, where logged |
| --- | --- | --- | --- | --- |
| 384 | 4 | 2 | 205-258; 231 and 258 with an exit | 277, 297, and 318 with an exit |
| 512 | 4, one with JDK 17 | 0 | 238-283 | 357 |
| 2,048, with four times the clients | 1 | 0 | 779 | 1,080 |

At both exits the caches' limit was 0, so working memory had taken their headroom. No heap dump was taken. Denying it that headroom is the attempt that failed above, so the manual now asks for 512 MiB.
Even there, up to 4 of about 40 accepted queries over large bodies failed with `memory_limit_exceeded`, and some unread streams were cut.

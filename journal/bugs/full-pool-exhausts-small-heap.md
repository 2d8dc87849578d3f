# A full memory pool can exhaust a small heap

**Open.** `load-all-memory-consumers` loads every consumer of [the memory pool](../memory-pool.md) at once, on nodes with a heap of 512 MiB. After several runs that passed, a node exited with `OutOfMemoryError` in one at 2b7d1f13,
on five cores. The highest sampled working memory was 276 MiB, and its sum with the caches' limit 367, for a capacity of 358.

The cause is not traced. The pool leaves 154 MiB for everything else, including keys, tokens, request bodies and the garbage of a collector cycle, and its accounts are estimates.
A smaller share on small heaps is the first thing to try. The script has not run against 0.3.0, whose limits added up to more than the heap.

The script's load and checks are unchanged. Its expectation is `unsteady` until this is fixed.

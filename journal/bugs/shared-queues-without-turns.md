# Shared queues had no bound and no turns

**Found by** an independent load test, run by a model. Scripts: `load-compilation-queue`, `load-decoder-queue`,
`load-manifest-filter-stalls-api`.

**How it showed.** One user's slow compilations, gzip bodies or filtered manifest reads stalled other users for 10 s to minutes,
also after that user's calls and queries had ended.

**Cause.** The compiler's and the decoders' pools served tasks in order of arrival. `ResponsePump` yielded its event loop only
after 32 KiB of output, which a filter that matches nothing never reaches.

**Fix.** `KeyedSequencer` lets a user put one task at a time into a pool. `CompilationQueue` gives a user half of the workers,
answers `busy` beyond a backlog measured in characters, and skips the compilation before admission if the client has disconnected.
`DecoderQueue` skips bodies that no query needs. The pump also yields after 512 parts.

**Cost.** One user's burst is compiled on half of the cores, and its large bodies are decoded one at a time per network loop.

**Tests.** `CompilationQueueTest`, `DecoderQueueTest`, `ApiCallTest.yieldsEventLoopWhileSourceAddsNoBytes`.

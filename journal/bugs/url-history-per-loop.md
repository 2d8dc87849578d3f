# On many cores, a small heap was exhausted during the warm-up

**Found** through one failure of `ShutdownTest` in CI, in which a node with 512 MB on 32 cores never became ready. That run's node log was not kept.

**Symptom.** Repeated by hand, such a node had 300 MB of `int[]` and ran one full collection after another. A second warm-up in the same process ended with `OutOfMemoryError`.

**Cause.** Each fetch loop had a `UrlHistory` of 4 MiB. There were 24 loops, and the warm-up adds two fetchers to the node's own.

**Fix.** The tables of one fetcher take at most 16 MiB together. Up to four loops, nothing changes. Afterwards, 160 warm-ups in four processes of that size all ended.

**Test.** `FetcherFootprintTest`.

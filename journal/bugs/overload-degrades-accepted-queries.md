# Overload degrades accepted queries instead of giving `busy` (open)

**Found by** independent tests of load and of values, run by models. Scripts: `load-costly-join-burst`, `load-large-document-burst`,
`load-cold-keyed-queries`.

**How it shows.** The accepted queries of a new, costly template take 7-20 times as long as on an idle cluster. Cold nodes answer small
keyed queries late.

**Causes.** A computation is assumed to take 0.1 s until one has ended, and its first 0.1 s are prepaid, so the bucket admits about
nine a second whatever they cost. Parsing counts as no computation.

**Attempt, not merged.** All runs had three nodes and the client on four cores, half of what the scripts ask for, once each.

| Change | Result |
| --- | --- |
| Refuse computations while two per loop contend, and count parser time as computation | 17 and 28 of 800 joins accepted (71-89 in the report), at a median of 8.7-9.7 s against 0.4-0.5 s idle. 23 of 48 large queries accepted (48 in the report), at 13.1 s against 1.0 s |
| Also at most two per loop until an instance of the template has ended | 16 joins at 9.0 s; 13 large queries at 7.2 s against 1.3 s |
| After a peer's silence, `unavailable` replaces the local `busy`, and a query without a key is cancelled if its client is gone before `accepted` | `values-busy-query-runs` passes |

`OverloadTest`, `LinkExplosionTest` and `LargeDocumentTest` passed with all three. `HotPodTest` did not finish on four cores, which is why
none was merged. The remaining slowdown is mostly that of the first four queries per loop, which are admitted before any has shown
its cost; `UNOBSERVED_QUERIES_PER_CORE` is the next thing to try. Nothing was tried for the keyed queries, whose likely cause is
that admission does not measure the API's event loops.

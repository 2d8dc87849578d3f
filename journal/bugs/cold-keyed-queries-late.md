# Cold nodes answer small keyed queries late instead of with `busy` (open)

**Found by** an independent test of load, run by a model. Script: `load-cold-keyed-queries`, whose calls now come from four processes, with the same load and bounds.

**How it shows.** At 800 keyed queries a second, on eight cores that the clients and other work shared, 39% and 74% of the calls got neither `busy` nor an
answer within 2 s. Many of those got 503.

**Causes.** Admission does not measure the API's event loops, and a query waits in them several times before it is accepted. A refusal is not cheap either:
the call may be a repetition, so its token is verified, its body parsed and its key looked up at three registrars. The JIT compilers took 0.7 cores of a
node, and each of its two API loops got 0.27.

**Attempt, not merged.** A node refused new queries while the standing delay of its API loops exceeded a threshold. One run each:

| Calls a second | Threshold | Neither `busy` nor an answer within 2 s |
| --- | --- | --- |
| 400 | None | 1,338 of 6,000 |
| 400 | 0.1 s | 1,585 of 5,996 |
| 800 | 0.04 s | 7,403 of 11,990, without a verdict because the script stalled. Only 520 were complete, and 6,920 got 503 |

At 400 a second, most late queries are admitted in the first 3 s, when no single queue has a long delay. At 800, the refusals alone saturate the loops.

**Not tried.** A bound on the queries that are admitted but not yet accepted, which must not make a slow disk sync cause refusals in `HotPodTest`; and one
call per peer for all waiting key lookups, which take about a third of the loops' time.

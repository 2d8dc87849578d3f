# Cold nodes answer small keyed queries late instead of with `busy` (partly fixed)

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

**Fix.**

- A node limits the queries that are admitted but not yet accepted to 16 per core (`StartingQueries`). Each start within 0.1 s adds 0.5 to the limit, and each slower one 0.02.
  The limit never falls, so a slow disk sync causes no refusal on a node that has shown its capacity. One user cannot fill it for the others.
- A node has one call for key lookups in flight per peer, and the next call carries all that have waited (`CallBatcher`). A lookup is decided as before.

**Runs.** Calls with neither `busy` nor an answer within 2 s, one run per figure. The nodes, clients and pods had the cores to themselves.
Other work on the same host probably changed their speed between runs, and the same version varies widely on four cores. On eight such cores, 800 calls a second are no overload, and the script passed before the fix too.

| Version | Five cores, of 12,000 | Four cores, of 12,000 | Eight cores, of 24,000 at 1,600 a second |
| --- | --- | --- | --- |
| Before | 3,364, of which 523 got 503 | No verdict | 8,281, of which 5,356 got 503 |
| A fixed limit | 115 | 6,248, of which 5,959 got 503 | 61 |
| A fixed limit, and batched lookups | 66 | 340, of which one got 503 | 0 |
| Batched, and 0.2 added per accepted query | 2,089 | | |
| Batched, and 0.1 added per accepted query | 111 | | |
| **Chosen** | 13 and 0 | 1, 6,269 and 845, of which 0, 5,834 and 425 got 503 | 0 and 7 |

A fixed limit would refuse in `HotPodTest`, whose rounds without refusals had up to 71 queries starting on a node. The chosen limit was then above 2,700, and at least 168 in the
rounds at 120 a second, which had up to 6. These figures are from one node of each cluster, in a run on eight cores that passed.

**Cost.** On eight cores, 1,963 of the script's 12,000 queries now get `busy`. Before, all were answered, within 1.4 s at p99 instead of 0.7 s. A lookup can wait for
an earlier call, so a key whose registrars are silent gets 503 up to 2 s later. The peer protocol has a new call.

**Open.** Where the refusals alone saturate the API's loops, as in the slower runs on four cores, `busy` takes seconds, and lookups time out with 503. A warm node's limit is too high
to take effect, so only the work window protects it; such an overload was not measured.

**Tests.** `StartingQueriesTest`, `CallBatcherTest` and `RemoteRegistrarTest`. The first was seen to fail without the growth and without the rule for other users,
and the second without the batching and without the removal of expired requests.

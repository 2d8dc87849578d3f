# A pod with its own subdomain stays skipped after it has recovered

**Open.** A regression from 0.3.0, caused by [the fix for a stalled backend behind a proxy](stalled-backend-behind-proxy.md).

- **Found by** [the benchmark of real providers](../provider-targets.md#two-costs-that-those-rows-do-not-show).
- **Symptom:** with a subdomain per pod and no `--direct-origin`, answers lack the documents of pods that stalled before the query
  and work throughout it. The answers are `partial` and list `pod_unavailable`.
- **Cause:** a request that timed out keeps its permit until its origin answers it or a later one (`UnansweredRequests`). After seven,
  `PermitLimiter` allows three probes: one at once, one 10 s later and one 50 s after that. The simulator's pods stall for a minute and drop
  those requests, so the request that stays open is never answered, and the origin has no other pod whose response would free the permits.
  A pod in demand thus spends nine permits early in its stall, and usually recovers within the 50 s before the tenth.
  Until that probe, `PodExchange.onBackendSilence` keeps the pod marked as silent, and `LoadShedder` skips even a seed.
- **Test:** `RecoveredPodTest.skipsRecoveredPodThatIsAloneAtItsOrigin` is an expected failure, on simulated time. Its two controls read the pod
  at a direct origin, and after another pod's response.

## Method

The engine of dff1fb1d, JDK 25, `benchmarks/providers/run --seed 7 --seconds 20` with the case `subdomains` five times, and then the same with `--direct`.
One node had four cores, and the simulator and the generator three, on a shared machine. A copy of the script kept the records, sampled about 20 manifests
per round and passed `--request-log` to the simulator.

Each readable document that was not read was attributed to its own manifest entry, or to that of the unread document that links to it.
That entry was joined with its pod's health and request log. The totals equal those of the score. The runs were not verified.

## Results

| Round | 1, cold | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Coverage, % | 99.5 | 95.0 | 89.9 | 97.4 | 97.4 |
| With `--direct`, % | 100 | 99.997 | 99.997 | 99.997 | 100 |

No pod got more than 10 requests in a second. Without `--direct`, each of the 92 sampled queries lost documents, 2.2% at the median.
All 30,159 lost documents trace to 8,514 entries, all with the reason `pod_unavailable`. Their pods had recovered 12 s before the query at the median,
and 49 s at most. With `--direct`, 14 documents were lost, at pods that had recovered within the 2 s before the query.

| The pod's consecutive unanswered requests when the query began | It waited for | Pairs of query and pod | Lost documents |
| --- | --- | --- | --- |
| 8 | The second probe | 66 | 729 |
| 9 | The third probe, after 50 s | 2,053 | 29,033 |
| 10 | The end of the two minutes | 75 | 378 |
| More; not traced further | | 4 | 19 |

**The worst rounds are those in which a viewer's own pod was skipped.** Two queries lost their seed, and with it all their 4,166 and 9,008 documents.
Without them, rounds 2 and 3 have 97.5 and 96.6%. The second one's pod got seven requests 61-60 s before the query, and probes 58 and 48 s before it.
It recovered 5 s before the query, and answered the third probe 3 s after the query had begun.

## Options

None was built, and the outcomes are by reasoning. To the client, a server that dropped the requests and a proxy that queued them
[look the same](stalled-backend-behind-proxy.md#why-it-costs-availability), so a pod has ten requests for two minutes.

| Option | Outcome |
| --- | --- |
| Count a response of another subdomain of the same pattern or address as evidence | Removes the loss and weakens the pod limit: each host behind a proxy may have its own backend |
| Free the permits sooner | Weakens the limit for every stall that lasts longer than the hold |
| Space the three probes evenly | Keeps the limit and shortens the longest gap, but delays the recovery from a short stall. A proxy that gives up after 60 s may then leave no request open for the end of the two minutes |
| Stop regular requests at the first timeout, which leaves more permits for probes | Keeps the limit, and is the first to try. It gains nothing where seven requests are sent before the first times out, as in the case above |
| Reserve the last probe for a seed | Keeps the limit, and could save a query that would lose everything. Other documents would wait longer |

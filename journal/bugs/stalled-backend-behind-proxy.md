# A stalled backend behind a proxy read more than 10 requests at once

- **Found by** an independent test of the guards, run by a model. Script: `guards-nginx-stalled-backend`.
- **Symptom:** a pod server behind nginx is paused for 30 s, and then reads 62-65 requests for one pod at once.
- **Cause:** the permit of a request that timed out was freed once a read probe succeeded. nginx answers the probe, while the request
  waits in the backend's socket buffer.
- **Fix:** unless the origin is direct, a request that was cancelled unanswered, or got a 504, keeps its permit until the origin answers it or
  a later one, or for two minutes (`UnansweredRequests`). The origin's newest such request stays open, so a backend that resumes ends the wait
  at once. The last three permits go to single requests: one at once, one 10 s later and one 50 s after that. Other requests are skipped as `pod_unavailable`.
- **Result:** the script's peak is 10, and a query 6 s after the resumption reads all its documents.
- **Tests:** `StalledBackendTest`. `SuspendedServerTest.retriesTheOnlyPodOfAnOriginAfterItsStall` required an eleventh request after ten
  unanswered ones. It now does so at a direct origin, and otherwise has a node's three standby permits.

## Why it costs availability

Let ten requests to a pod go unanswered on a quiet origin. At server A, a proxy has queued them for a stalled backend. Server B has dropped
them, and has since recovered. Until the next request, both send the same bytes: accepted connections, acknowledgements and probe replies.
A client that sends an eleventh exceeds the limit at A. One that does not skips a working pod at B. The limit is the promise, so B waits.

| Case | Cost, by reasoning |
| --- | --- |
| Some pods of a busy origin time out, as in the benchmark | None: the origin has answered a later request before the timeout |
| A whole origin stalls and resumes | None: the open request is answered |
| A quiet origin drops all requests and recovers, or a user asks it for hanging URLs | The pod is skipped until its next probe or another pod's response, for two minutes at most |
| The same after ten requests at once, which only the embedded engine or `--standby-permits 0` sends | No probe is left, so up to two minutes |

## Options

| Option | Outcome |
| --- | --- |
| Hold the permits for longer, and nothing else | `ClusterSimulationTest` listed working pods as `pod_unavailable` or `pod_rate_limit` |
| Accept only the same pod's response as evidence | Not built. It would cover a proxy with a backend per pod. But ten hanging URLs could then block any pod, and [its sign-in](query-blocks-issuer-keys.md), and every stalled pod would hold a connection for two minutes |
| Hold the permits also where the storage root is unknown | Landed first. Such pods share their origin's permits, so one hung pod made its working neighbours `pod_unavailable` (`core-hung-pod-skips-neighbours`), and they are now exempt. Reserving the probes for other directories would keep both promises, and was not tried |
| Hold the permits also across the node's own outage | Landed first. A node that had been cut off skipped working pods until their next probe, in 3 of 200 seeds of `ClusterSimulationTest` (4, 28 and 120, at 36425b6b on three cores). Such an outage now ends the hold, so a stall that coincides with one is not covered |
| Send the last three requests also to a server that has read none of the others | Landed first. In seed 260 of 1,000, a paused server held eight of one owner's requests and resumed just as the next owner began, which added its three. They now exceed the seven in transit only by requests that the server's process has read (`PermitLimiterTest`). The eighth was identified by reading; afterwards, seeds 0 to 999 passed |
| Keep all timed-out requests open | Not built. They would occupy the workers that a server needs in order to answer a later one |

So the limit still assumes that one origin's backends stall together. A new owner does not learn of the former owner's unanswered requests.

## Measured coverage

Three nodes, the simulator and the generator shared three cores with a compiler, at one homepage a second over 50,000 pods, 5% of them timing out. Two
runs read 99.986% (86 homepages) and 100% (37) of the readable documents, and no pod got over 10 requests in a second. There was no run without the fix.
With a subdomain per pod, [the hold costs coverage](recovered-pod-stays-skipped.md).

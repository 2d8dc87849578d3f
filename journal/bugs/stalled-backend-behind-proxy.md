# A stalled backend behind a proxy reads more than 10 requests at once (open)

- **Found by** an independent test of the guards, run by a model. Script: `guards-nginx-stalled-backend`.
- **Symptom:** a pod server behind nginx is paused for 30 s, and then reads 62-65 requests for one pod at once.
- **Cause:** the permit of a request that timed out is freed once a read probe succeeds. nginx answers the probe, while the request
  waits in the backend's socket buffer.
- **Failed attempt:** holding the permits of unanswered requests for longer. `ClusterSimulationTest` then listed working pods as
  `pod_unavailable` or `pod_rate_limit`, which is worse than the excess.
- **Why it is hard:** a client sees the same from a proxy with a stalled backend as from a working server that never answers some
  requests: a connection, an answered probe, and silence. The first requires that no eleventh request follows ten unanswered ones.
  The second can be told from it only by that request. So a client that keeps the limit here lets ten hanging URLs, which any user can
  ask for, block a working pod on a quiet origin for as long as the longest stall that it tolerates.
- **Not built:** keep the timed-out requests open, so that their late responses end the wait at once, and spend the three remaining permits
  at growing intervals. That would keep the limit through a stall of about a minute, at the price of that block. nginx's own 504 after
  60 s must then count as no response.
- **No client can keep both promises.** Let ten requests to a pod go unanswered on a quiet origin, and let a seed of that pod arrive
  a minute later. At server A, a proxy has queued the ten for a stalled backend. Server B has dropped them, and has since recovered.
  Until the next request, both send the same bytes: accepted connections, acknowledgements and probe replies. A client that sends the seed
  exceeds the limit at A. A client that does not has skipped the seed of a recovered pod at B, although `pod_unavailable` means that
  other requests have just failed, and `ltq verify` rejects that. Holding permits back only postpones the choice, since each attempt uses one up. The same wait would
  let ten hanging URLs [block sign-in](query-blocks-issuer-keys.md). The assumption that a server passes a request on within 0.5 s of reading it
  excludes A and nothing else.

# Fewer duration constants

## Problem
`fetch`, `cluster` and `server` had 177 duration constants, many of them copies. The target is half. This counts them:

```sh
git grep -E 'static final (Duration \w+|(long|int|double) \w*(NANOS|MICROS|MILLIS|MS|SECONDS|TICKS)) =|^ +(Duration [A-Z_]+|long [A-Z_]+NANOS) =' \
  -- {fetch,cluster,server}/src/main | wc -l
```

A first pass merged copies into `ClusterTimes` and reached 147. It moved the pauses between attempts to 50 ms, the checks of lease and peers to 100 ms,
the waits at shutdown to 2 s and those for the coordinators to 6 s. Its guess that nearly all the rest had a job of their own was wrong.

## `fetch` and `cluster`: from 105 to 60
### Mechanisms that went

| Before | Now | Why it is safe |
| --- | --- | --- |
| Four timers in the HTTP client (40 and 100 ms), and a poll for authority (25 ms) | One review, and the poll, on the loop's longest tick, 50 ms | A PING is at most 10 ms later, and a new owner's first request 25 ms |
| A scheduled commit was replaced by one that was due 1 ms sooner | Never replaced | The due time changes only with a commit |
| A timer after each commit confirmed an idle ledger | The rotation's tick does | Other nodes see the last entry after 100-200 ms instead of 100 |
| Two fixed margins for clock drift, and a second copy of the pod's window | One window, and a margin of 0.25% of a duration | A successor waits as before. The fixed margins covered no lease above 6 s |
| A short and a long delay before reconnecting to a coordinator | 50 ms more for each attempt, up to 1 s | Sooner in the first second of an outage; after 3 s the delay is 550 ms instead of 300 |
| A bookie's comparisons, paced at 10 ms | All pending ones every 50 ms | Only a recovery requests one |
| The log's read threads ended when idle | They stay | There are at most 32 |
| Certificates were valid from a day ago | From 1970 | Their key did not exist earlier |
| A stall of 800 ms excused a failed connection attempt | Any stall does, if the attempt was late | Resolvers and servers give up only on late attempts |

### Values with the same job

| Job | Before | Now |
| --- | --- | --- |
| The resolution of a loop: writes and timers | 5 and 4 ms | 5 ms |
| Its usual tick: flushing, connecting again, evicting a connection | 10 and 20 ms | 10 ms |
| Its longest tick, also for flushes to peers and their mean delay | 50 ms, three times | 50 ms |
| A report that each review repeats has ceased | 300 ms | The clock's bound on a stall, 100 ms |
| Visiting each request of a queue | 250 and 400 ms | 250 ms |
| A response is late, also from a name server | 1 s, twice | 1 s |
| Backoff after a refusal by a pod, name server or issuer | 1, 2 and 2 s | 1 s |
| Evidence expires, or a step without progress ends | 2, 2.5, 3 and 5 s | 3 s |
| An issuer's response | 5 and 10 s | 5 s |
| The lifetime of a query, and of what is kept for it | 8 s, and 10 s four times | The default timeout |
| Missing evidence postpones a timeout | 10 and 15 s | 15 s |
| Relying on an address, an idle connection or a visibility | 60, 30 and 30 s | 30 s |
| Keeping credentials and responses in memory | 5 and 60 minutes | 5 minutes |
| A heartbeat or a report of an unreachable peer has ceased | 500 and 600 ms | 500 ms |
| A silent process is lost, also at shutdown | 2 s, twice | 2 s |
| A ledger or a bookie's file takes new results | 20 and 15 s | 15 s |

Four others follow from existing ones: a request without authority may stay in a send buffer for the arrival bound less the retransmission bound (800 ms
instead of 900), the least lease is one tick, the least retention one poll, and a refreshed response lasts for the default `maxAgeSeconds`.

No fault test changed. `AcceptQueueMonitor`'s times moved, and its [experiment under load](http-congestion.md#a-server-at-its-connection-limit) was not repeated.

### Rejected
- Refreshing a document for five minutes after its last use, like the other retention. A test requires four, and it would cost the pods requests.
- A drift margin for each stage of a handover by itself. It moved the stages by 5-10 ms, which the protocol's tests fix exactly.
- One interval for supervising the bookie (0.5 s) and polling ledgers (1 s). Either the coordinators' load doubles, or an outdated disk is detected later.
- Setting `TCP_QUICKACK` before every request, which [costs 1.4 µs](http-client.md).

The rest are the assumptions of the pod limit, limits of Linux and HTTP, and measured parameters of pacing. One, `HELD_SINCE_MILLIS`, is a field's offset.

## The server
Outside admission, its 28 became 16. Two went with the connection pools and the first warm-up. Six gave way to constants with the same job and value, or to the sum of two. Four moved:

| Job | Before | Now |
| --- | --- | --- |
| Tolerating another clock, for a token's `nbf` and a proof's `iat` | 1 and 2 minutes | 2 minutes |
| A download for sign-in | 4 and 5 s | 5 s |
| The greatest age of a proof, for its record and for a gap | 250 and 300 s | 300 s |
| The two steps of a shutdown | 7 s each | 8 and 6 s |

Admission lost four, which makes **88 in all**. It samples on the cluster's tick, and a throttled query polls at the common retry interval, 50 ms instead of 20. The baseline
delay is capped by the target itself, 9 ms instead of 12, and the wait for a template's estimate is computed from the observation time, of which it was a copy.

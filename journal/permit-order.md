# Who gets a saturated pod's permits

## Problem
Six users each read 40 documents of a pod, and then its owner loaded her homepage: eight of her nine follow lists were skipped. Readers of a
private celebrity waited up to 17 s during a failover to learn that they would not be served. The pod got 6.4-8 requests a second.

## Order
| Option | Verdict |
| --- | --- |
| Users take turns (before) | The owner gets a seventh of the permits: 7.7 s for nine lists, by calculation |
| Strict priority by distance from the seeds | No help: the first 32 requests of the six long reads are urgent too |
| Whole visits in order of arrival | Decides early, but gives five requests to one user and none to four others |
| Rank by distance and by the logarithm of a user's demand; within a rank, a virtual clock | Chosen |

The virtual clock gives a user's k-th request the turn of its arrival plus k send intervals. Users take turns, but nobody can pass a visit of
five documents after 0.6 s, so an early decision stays true.

Three mistakes showed in `SaturatedPodTest`, on the simulated clock:

- The estimate placed all shared requests first, although they get only every second turn. Forty anonymous attempts at private URLs made the
  owner's lists look hopeless.
- When such an attempt failed, its users came back with one request each, and ranked as the shortest visits. A lane now counts the waiters of
  shared requests too. Letting those also advance its turns favoured the few users who had not joined one, and served one of them twice.
- Every 30 s the history forgot that the posts were private, all readers joined a new anonymous attempt, and learned their fate after
  1.3-1.4 s. No query waits for a repeated attempt any more.

## Starvation by repeated reads
`PartitionTest` failed once with seven `pod_rate_limit` at a pod that the test saturates: four users request 20 seeds of it every 3 s. Their lanes were
forgotten between two queries, so they kept a rank that no later document of a homepage could reach. The model of that load has 3 or 4 such users,
an outage or none, and a visit of 3, 7 or 12 documents at each of three priorities, with 40 seeds each:

| Scheduler | Visits of 1,440 that were skipped or late |
| --- | --- |
| f72c94a | 30 |
| Ranks, as above | 437 |
| A lane is retained for 10 s | 139 |
| Also: the background rank is 4, not 6, and a background request is promoted before it is judged | 20 |
| Also: lanes outlive the pod's queue | 15 |

`WorkloadModel` (40 queries/s, 60 s, one run each) is unaffected: the p99 ratio is 1.47 for 90% of the rows before and after, and 1.53 and 1.55 for the end.

`PartitionTest` still failed twice in two runs, and passed once at f72c94a. The model had let the readers run for 10 s first, but a new owner has no lanes.
A trace showed the rest: one burst made two reviews shed, which counted as a sustained excess, and a visit of five documents at position 20
was skipped with 7 s to spare. The model now starts the visit 1 to 13 s after four or five readers:

| Scheduler | Visits of 800 that were skipped or late |
| --- | --- |
| f72c94a | 197 |
| The changes above | 113 |
| Sustained after four or six reviews, not two | 65 or 39, and `SharingTest` fails |
| **Sustained only with over 15 users in the last 10 s** | 10 |
| The same, with ranks 1 and 2 for normal and background requests | 0, but eleven follow lists would yield to any short visit |

The test was right and is unchanged.

## Deciding within a second
The queue is reviewed every 250 ms, now from its start and during a failover too. A waiter in its first second must fit its deadline with a
margin of a quarter; without the margin, errors of the estimate reversed decisions after 2 s. Under a sustained excess it must be among the
first 15. An older waiter is skipped only if more important requests have pushed it past its deadline, or if it can have an
anonymous copy: at the onset of an excess, queries had waited 8 s for a profile and had little time left for its posts.

At 5, 30 and 125 queries a second, every skipped reader learns it within 1.01 s once the overload is established. In the first seconds at a
cold pod it takes longer, because the readers wait for the first anonymous attempt, which might have served them all.

## 9.5 requests a second
One fetcher, one saturated pod, real sockets on a busy development machine, 23 s, one run each. Responses took 20-400 ms.

| Origin | Requests a second | Shortest time for 11 arrivals |
| --- | --- | --- |
| Default | 8.17 | 1,050 ms |
| `--direct-origin`, with a PING after each write on a quiet connection | 9.56 | 1,010 ms |
| The same, and ticks of 10 ms while any pod is in use | 9.80 | 1,013 ms |
| Default, responses of 20-40 ms, before the change of the ticks | 9.53 | 1,031 ms |

The loop had taken a second without new demand for idleness, and slowed its timer to 50 ms while hundreds of requests were queued.

**The default cannot reach 9.5.** A client knows only that a request arrived between its write and its response. A pod that takes 400 ms to
answer looks exactly like one whose proxy, or whose own stalled process, read the request 380 ms late. Any release before the response plus
a second therefore lets an eleventh request into some second at such a pod. The bound is 10 / (1.005 s + mean response time), 8.23 here.
Capping the wait at the confirmation plus the 0.5 s that a server is assumed to need would affect only the slowest 1% of responses.

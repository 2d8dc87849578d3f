# Hot pods: sharing, pacing and shedding

## Problem
A celebrity is in 30% of queries and may receive 10 requests per second. If its documents have no lifetime, a response
serves only the queries accepted before its request was sent. If they are private, it serves one user.

## Finding out that a document is public
A credentialed request is the right first guess, since half of all reads need one. But at 1,000 queries/s ten of them
use all permits within 10 ms. So the third concurrent credential for a URL waits on an anonymous request instead, and
later ones join it. Every response is offered to all open requests for its URL, which also empties credentialed requests
that are still queued.

Rejected on paper: taking `Cache-Control: private` on a credentialed response as a sign that the document is restricted.
A server may mark every authorized response so, and its celebrity would then never be tried anonymously. Only a failed
anonymous attempt counts, for 30 s.

## Pacing
Without pacing the permits are used in a burst and are then all missing for a second. With it, a repeated anonymous
request to a contended pod waits (1 s + mean response time) / permits after the previous one.

`SchedulingExperiments`, simulated clock, 1,000 queries/s for 30 s, each by another user; the wait until a query has all
documents, over three seeds. The unpaced variant is `FairQueue.isNextPaced` returning false.

| Documents | Response time | Unpaced median, p90 | Paced median, p90 |
| --- | --- | --- | --- |
| 1 | 20 ms | 527, 939 ms | 72, 114 ms |
| 1 | 20-400 ms | 276-281, 505-604 ms | 248-257, 384-408 ms |
| 4 | 20-400 ms | 690-703, 1,007-1,053 ms | 681-699, 835-846 ms |

The gain is smaller than expected for jittery pods, because the jitter spreads the permits by itself. Pacing leaves 8% of
the permits unused there. First requests are never paced, so an ordinary visit still goes out at once.

Taking turns made a query wait for the document whose turn came last. A pod's paced requests now go out together, at a
proportionally longer interval. In `WorkloadModel`, at 120 queries/s for the celebrity's six documents, two of them uncacheable, the
end's ratio to the floor (median / p99) went from 1.28 / 1.67 to 1.23 / 1.80. With `--direct-origin`, whose interval is also shorter, it went
from 1.27 / 1.48 to 1.09 / 1.58. The tail is worse, probably because a refresh now and then takes a permit from a round. Two
documents can be fetched every 200 ms at best, against a floor of 392 ms, so the p99 cannot fall much below 1.3.

## Shedding
A fixed queue length was rejected on paper: 15 users who each want 4 documents are all served within their deadline, and
any bound short enough to help a private celebrity's readers would cost those users coverage. Instead the queue is walked
in service order four times a second, and a waiter is skipped if its turn would come after its deadline. That alone would
keep the queue a whole deadline deep, so after a second of shedding the horizon is halved.

The first 30 requests of a queue are never shed. A node throttled to a sixth of a core saw slow responses everywhere, took
ordinary pods for saturated ones, and cost each query 113 documents.

`SharingTest` holds both cases: the collision loses nothing, and at 125 queries/s through a private celebrity more than
7 requests/s are used, no user is served twice, skipped documents wait under 300 ms on average, and everyone still gets
the public profile.

## Cache admission
Most documents are read once, and a cached body is copied by every young collection until it is promoted. Above 3,000
documents/s per event loop, a small response is stored only if it is anonymous and its URL was answered within twice its lifetime, as
recorded in a table of hashes. Below that rate all are stored, so a small deployment caches from the first read. The
gain of this rule alone has not been measured.

The window was first one lifetime. A popular document is fetched again just after that, so every second response was not stored.
Two lifetimes took the model from 6,895 to 6,799 requests per homepage at 40 queries/s, and six only to 6,775.

## The test did not offer 1,000 queries a second

`HotPodTest` checked only the accepted queries, so `busy` was the suspected gap. Counting showed no `busy` in about
48,000 queries, but the cold client sent only about 430 a second. The test now repeats rounds of twelve seconds' queries
until one has no refusal and reaches the rate, measured from the first submission to the last acceptance.

With the manifest and the replay of every query fetched, on ten overloaded cores, two rounds reached 664 and 591 a second,
and 3% and 10% of their streams were resumed, for a reason that was not found. With those of every tenth query, a warm-up
at 400 a second, Shenandoah on the nodes and less other load, the first round reached 1,082 with cache headers and 1,032 without.

# How a run is scored and verified

## The problem

A throughput figure for link traversal is easy to inflate: read fewer documents, time from the moment of sending, or
trust the engine's own counters. The score must come from clients and pods alone, for 240,000 queries of about 9,000
documents each in a ten-minute run.

All figures here are from one 32-core machine on JDK 17, pinned to eight cores while the other cores were busy.

## Floors come from the model, answers from parsing

| Method | Cost per homepage |
| --- | --- |
| Regenerate, hash and parse every document with Jena, compute the closure, evaluate with ARQ | 1.9 to 8.5 s (five runs, 16,311 entries) |
| Simulate the traversal over the world's link functions | 3.7 to 4.0 ms (three runs of 1,000 homepages) |

So every query gets a floor, after the run, and only a random sample is verified in full. The risk of two descriptions
of one world is that they diverge, so `QueryScoreTest` compares them. It found a divergence at once: the model followed
the reactions of the celebrity's posts, which that query does not read, and so overstated its floor.

Floors of 1,000 homepages of the reference world, in ms:

| Milestone | p50 | p99 |
| --- | --- | --- |
| First row or preview | 503 | 1,144 |
| 90% of streamable rows | 1,378 | 3,068 |
| End | 5,730 | 7,357 |

The tightest bound is therefore the first: 1.5 times its floor leaves a median query 250 ms for authentication,
logging its request, four levels of fetching and the first preview.

## Coverage needs manifests

The first idea was to divide `counts.read` of each `end` event by the model's count, which would cover every query for
free. It was dropped on paper. A cache legitimately serves documents of pods that are failing now, and with 6% of pods
failing, that surplus would hide a loss of 0.1%. Pods also change health in mid-query. Coverage therefore intersects
sets: the documents that were readable throughout the query, and those that its manifest lists as read.

## A thread per query

The generator uses the product's blocking Java client, so that resuming is implemented once and the fault tests exercise
what users run. It was measured against a stub that replays one large homepage (679 rows in 50 chunks over 5.5 s), at
200 queries/s, about 1,100 open streams and 136,000 rows/s.

| Configuration | Cores | Lag p99 |
| --- | --- | --- |
| Cold JVM, full rate from the first second | 6.9 of 7 | 7,729 ms, and 230 of 2,381 streams lost |
| Warm JVM, the HTTP client's default thread pool (three runs) | 5.0, 3.2, 3.2 | 27, 18, 24 ms |
| Warm JVM, chunks delivered on the selector thread (two runs, alternating with those) | 2.4, 2.4 | 16, 15 ms |
| Cold JVM, selector thread, rate ramped over 15 s of a 30 s warm-up (one run) | 4.0 | 20 ms |

The wrong guess was that steady-state cost would be the problem. The start was: the likely cause is that a thousand
runnable threads in interpreted code leave the JIT compiler no CPU. The ramp removed the collapse. Plan one core for each
50 queries/s. An event-loop client would be cheaper, but would be a second implementation of resuming.

## Row comparison

Sorting both sides cannot check ORDER BY, and comparing with ARQ's sequence rejects valid orders of ties. The oracle
evaluates the query without its slice and with its sort keys projected, and groups the rows by key. Each index range of
the client's list must then be a sub-multiset of its group. This one rule covers unordered answers, ties, top-k and
OFFSET. Blank nodes reduce to Jena's graph isomorphism by encoding each row as triples.

## First runs against a cluster

Four node processes, 50,000 pods, unpinned on the busy machine, with the simulator's request log. The checker reported
no violation in 34 full-size homepages, in 40 under `live-edits` with one node killed (four queries resumed), in 581
celebrity queries, in one query with DPoP, and in one through the hub, whose 310,000 entries took 18 s to verify.

## Clock skew

The verifier compares a generator's times with the `fetchedAt` of nodes and the states of pods. Its fixed allowance of 100 ms failed
right runs on machines that were 125-246 ms apart, and hid a stale response of that age on one machine. Generators now read every
server's clock once a second. The HTTP `Date` field has only whole seconds, so `/healthz` has its own. The envelope of all exchanges would
grow with the longest pause, so only the tightest bounds among ten consecutive ones count. On one busy machine the result was 5 ms, and the
run verified. It is one bound for all machines, because a manifest does not say which node sent a request.

## GROUP_CONCAT

Splitting both strings at the separator and sorting would accept `a c b` for the operands `a` and `b c`. The reference evaluation
therefore records each group's operands, and the comparison searches for an order of them that gives the engine's string. SolidBench's
complex 1 and 12 verify with it for all four persons.

## Overlapping loads
A generator resets the simulator's report when its process starts. To save time, the generators of each next load on 60 machines were started five seconds before the last one ended (e4a1322).
That erased the pods' records of three runs, which were still `VERIFIED`: one on 5,951 requests instead of over a billion. Their simulator pauses were lost too, so they were repeated.
The verifier should compare the report with the sampled request counters, and does not yet.

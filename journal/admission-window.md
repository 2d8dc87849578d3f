# Admission by a window of work

## Problem
The [rate controller](admission.md) refused 66-71% of 400 homepages a second on 60 machines, with two thirds of the cores unused. Its target of 4 ms was below the
delay that those machines have at light load. A lower rate makes each document dearer, so its estimate of the capacity fell with the rate, and it settled there.

## Design
14e02fb bounds the work in flight instead, and estimates no capacity. The window grows whenever it is in use and the mean standing delay is less than 9 ms
above its value at light load. It cannot settle low without a standing queue. The package did not become small: it has about 1,700 lines instead of 1,945, because templates,
fairness and the throttle remain. There are four reasons to refuse.

## What sixty machines showed
| Observation | Change |
| --- | --- |
| One saturated owner made every executor queue requests. That queue was divided by the window's rate, so the measured delay grew as the window shrank, down to its minimum | Each node reports only its own queues, now including its fetcher's backlog. [Shards move](shard-balancing.md#back-to-the-delay) by the same figure |
| With a core idle on average, 2-5% were refused: every few seconds some node had 100-350 ms of background requests waiting | Their wait counts a fifth, since only the end of a query depends on it |

Halving the greatest rate of decrease failed two cases of `ClusterAdmissionTest`, and a target of 12 ms failed six. On the machines, targets of 10 and 60 ms
gave nearly the same latencies at 400 a second (1.32 and 1.36 for the first result at p99), so the target stayed.

## The target and the first result

Under overload, five pinned nodes of 6a3b17e had a later first result than those of f72c94a: 2.03, 1.86 and 1.61 at p99, against 1.39, 1.39 and 1.26. The release's target was 4 ms, so
a second series alternated the two targets at 6a3b17e. Each run was offered 80 homepages a second for 75 + 25 s, and verified.

| Target | Served per second | First result, p99 | 90% of rows, p99 |
| --- | --- | --- | --- |
| 9 ms | 47.2, 55.6, 52.4 | 1.47, 1.53, 1.36 | 1.54, 1.54, 1.52 |
| 4 ms | 54.7, 45.0, 46.5 | 1.26, 1.45, 1.42 | 1.42, 1.63, 1.43 |

With 4 ms, two of three runs kept every latency bound, against none, but the ranges overlap and the median rate was 11% lower. The default stays until that is measured on separate machines.

The same commit did much better in the second series than in the first. That series ran on a fresh machine and fetched the manifests of 100 sampled queries instead of 600, which in 25 s are
almost half of all. So serving manifests may be what delays first results; this was not isolated. Late first results came in bursts of two to four seconds, and hardly any of their excess was a wait for permits.

## One stalled machine
Samples from all 60 nodes, ten a second, showed why the rate had dips of a minute. One machine lost 1.8 cores to its host for six seconds. Its delay shrank the window from 86,000 to 13,000, and
growing back at 10% a second was interrupted by the next such machine.

The slowest node's delay now scales the usable part of the window, which returns within ten seconds, and leaves its size alone. In the mean, a node counts as at most twelve times the target.
A factor without memory oscillated: in `ClusterAdmissionTest` a saturated owner's queue reached 0.81-0.98 s in three variants, against a bound of 0.75.

## Open: a cold cluster under `demand`
A new template is assumed to need 10,000 documents. When the first `demand` homepages end, after five seconds, the estimate falls to 1,050, although each of their documents costs about 2.5 times as much.
Fifteen cold nodes then accepted everything for two seconds, and those queries took up to 9.7 times their floor at p99. Work should be counted in CPU time per template, or the estimate fall gradually.

## The weight of the background backlog
Counting a tenth of its age instead of a fifth let 60 nodes serve 392 of 400 homepages a second for ten minutes, at p99 ratios of 1.61, 1.64 and 1.83 (e4a1322). But offered 800, they swung between
323 and 438 a second, at 2.33 and 2.26 for the first result and the rows. The weight is a fifth again.

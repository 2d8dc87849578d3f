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

# The queues that a change of owner leaves

## Problem

On six nodes at 15 homepages a second, a kill added 18 s at p99 and a pause 13 s, where [the failover](failover.md) explains 4.5 s. The changes
below roughly halve that tail on four nodes. **The target of 3 s is still missed,** and the median has not moved: it is the failover time plus a repeated timeout.

`FailoverBenchmark` had hidden the tail, because it shrank the homepages but not the number of pods. With full homepages (`6 4 0 1 2 RESTART PAUSE DRAIN`) and
free CPU time, running queries lost up to 22 s after a kill or pause, and 9 s in a mere drain.

The guesses were repeated timeouts and second traversals. But nearly every late query waited for a like or comment at a working, popular pod. In a small
world such pods are close to their limit, so a queue takes far longer to clear than to build. Five things fed it.

| Cause | Change |
| --- | --- |
| Every join, drain and rebalancing halved the moved pods' rate for 9 s | [A handover in two stages](#a-handover-in-two-stages) |
| A request that moved to another owner went to the end of the queue | Overdue background requests take turns by their query's age |
| A visit of over 10 documents yielded to all later, shorter ones | Background visits of up to 30 have one rank |
| A busy node stores a document on its second fetch, and a new owner has seen no first one | A pod with a backlog has its anonymous responses stored at once |
| With fewer than five nodes, balancing moved a lost node's shards again, and back after its return | One node's share stays hashed |

## Each change alone

A throwaway variant of `WorkloadModel` replaced the owner of a sixth of 75,000 pods by a cold one, with scripted permits, at 15 homepages a second. It has no
resumed queries. Each row has two seeds and about 1,200 queries. Added seconds, as p99 / maximum:

| Variant | Pause of 10 s: running queries | Those of the next 20 s | Drain: running queries |
| --- | --- | --- | --- |
| Before | 6.0 / 11.8 | 9.0 / 11.8 | 5.1 / 7.1 |
| Storing at once | 4.7 / 6.0 | 7.7 / 10.3 | 5.0 / 6.4 |
| Order by age, and one rank | 4.7 / 5.0 | 7.8 / 10.1 | |
| A handover with seven permits instead of five | 6.0 / 7.9 | 5.8 / 7.9 | 0.8 / 1.2, with storing |
| All three | 4.5 / 4.7 | 4.4 / 6.9 | |

The rank made no difference there. On 30,000 pods at 6 a second, it lowered the maximum for running queries from 11.2 to 5.7 s. One rank for visits of any size gave 5.7 s
too, and would let a few long reads starve others. Storing every response changed nothing for running queries. Without a fault, the order and the storing left the p99 of the end unchanged.

## A handover in two stages

Only unanswered requests need the arrival bound of 3 s, yet the [equal split](permit-handover.md) waited it out twice, for five permits each time.

| Option | Verdict |
| --- | --- |
| Switch owners after 1.4 s, on three permits | In the model, the queries that followed gained almost nothing |
| The old owner keeps seven permits, with three requests in transit | Modelled above. Pods fall below half their rate, which `MembershipProtocolTest` forbids |
| It keeps all ten, with three in transit | As good in the model, but pods pause for 1.3 s |
| It sends its permit state to the new owner | Not built. A handover that lost no permit at all had the same p99 in the model as one with 10, then 3, then 7 |
| It keeps all ten with three in transit, and the permits are split only for the last second | Chosen. It needs one more layout, and no new rule in the calculation of permits |

A moved pod has fewer than seven permits for 3.0 s. The price is that a burst of over three requests needs another round trip for about 5 s, and a join takes about 0.6 s longer.
The second half of a lease must follow the lower transit limit too, or a crash in the first stage could break the pod limit. `RandomFaultTest` did not find that defect when
it was put in, so it has a test of its own. It did find a limit of four instead of three.

## Real processes

Four nodes, the simulator and the generator shared eight cores of a busy machine: 6 homepages a second on 30,000 pods, without `--direct-origin`. One node was paused for 10 s, and 45 s
later another was killed and restarted after 8 s. The versions alternated. Added seconds, against the median ratio before the pause, as median / p90 / p99.
Only 24 to 47 queries ran at each fault, so their p99 is the maximum.

| Seed | Version | Pause: running | The next 30 s | Kill: running | The next 30 s |
| --- | --- | --- | --- | --- | --- |
| 2 | 40b3a2b | 3.5 / 9.3 / 22.3 | 5.7 / 12.1 / 16.4 | 4.1 / 10.6 / 12.5 | 2.9 / 8.6 / 12.2 |
| | New | 3.6 / 6.0 / 8.0 | 0.9 / 3.3 / 7.1 | 3.2 / 4.8 / 5.6 | 0.9 / 3.5 / 6.4 |
| 3 | 40b3a2b | 4.2 / 15.5 / 29.4 | 5.6 / 11.7 / 16.3 | 4.5 / 13.8 / 21.4 | 4.3 / 9.3 / 14.0 |
| | New | 4.1 / 6.8 / 10.5 | 0.8 / 3.9 / 5.3 | 3.9 / 6.8 / 7.9 | 1.1 / 3.2 / 6.8 |
| 4 | 40b3a2b | 3.6 / 10.4 / 14.4 | 6.3 / 12.4 / 18.6 | 4.7 / 11.6 / 16.1 | 4.1 / 9.3 / 14.2 |
| | New | 3.7 / 5.8 / 13.5 | 1.2 / 4.4 / 7.8 | 4.2 / 6.8 / 8.2 | 0.8 / 3.0 / 5.2 |
| 1 | 40b3a2b | 3.9 / 15.6 / 28.4 | 6.3 / 12.5 / 19.3 | 3.1 / 12.7 / 15.0 | 4.0 / 8.3 / 13.0 |
| | New, without the rank | 3.7 / 6.2 / 12.7 | 0.0 / 2.4 / 4.5 | 3.0 / 5.6 / 7.8 | 0.2 / 2.0 / 6.2 |

All eight records verified. Coverage was 99.982-99.990% before and 99.956-99.987% after, and a document took 65-74 µs before and 65-68 µs after. The last run refused 15% of its
queries and the first 11%, which lightened their load; the others refused under 3%.

## What is left

In the two new runs that were examined, 17 of the 18 slowest running queries had been resumed. They fetch the lost node's own pods again, which here are a quarter of all.
A new owner's cache still starts empty. No duration constant was removed.

## Other findings

The longer join shifted the timing of seeded tests, and two then failed.

- In seed 7 of `ClusterSimulationTest`, a slowed event loop ran its timers 3 s ahead of its reads. A keepalive probe, which the kernel answers, confirmed timeouts whose
  responses lay unread. That evidence now waits in the loop's task queue. Netty polls between its timers, so a real node probably never did this.
- `LateRenewalTest` delayed a node just after a view change, so that one rejected renewal doubled its silence. At 40b3a2b, one of 20 seeds failed so too. The test now
  waits until the node has the view, and runs all 20.

Of the simulation's seeds 0 to 399, **seed 347 fails**, though not by the pod limit. A node that is slowed 350 times, with 2.8 s of delay toward the pods, lists working ones
as `timeout` for lack of a connection. The two faults probably add up to more than the 3.2 s that connecting may take. It has since been [fixed](cluster-simulation.md#seeds-200-to-999).
At 40b3a2b, seed 437 was the one failure among seeds 200 to 699: it listed working pods as `unreachable`.

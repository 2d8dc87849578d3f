# The tails of the first result and of the rows

## Problem
On [sixty virtual machines](where-the-time-goes-paced-loops.md), 2.6% of the first results and 1.9% of the rows took over 1.5 times their floor, where 1% may. On one quiet machine the same code is well within the bounds.
Seven tenths of the late first results' waits came before the seed's request or after the last response. Clients and pods cannot see what happens in those intervals.

## Questions for separate machines
1. Which stage takes that time, and what stalls it: the host, the collector, the log's disks, a queue in ltq, or the load generator?
2. Which of these shortens it, and at what cost: more loops, shorter ticks, a lower priority for the collector, or fewer shard moves?

One machine does not show the tail. Twenty nodes with the reference load per node do, since the stages and the hosts are the same as with sixty.

## Method
309add1e ran on 20 nodes of 4 cores with 11 simulator machines, 22 direct origins and 133 homepages a second. A temporary patch recorded the time of each stage of each query, and the lateness of a 20 ms timer on every loop.
A real-time thread on each core recorded when the host stopped that core. Neither run was verified, and the two had different machines.

| Run | Warm-up + measured, s | Network + peer loops | Weights | `busy` | µs per document | p99: first result, 90% of rows | Median for the rows |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 150 + 110 | 2 + 1 | Balanced by utilization | 6.2% | 29.4 | 1.60, 1.64 | 1.04 |
| B; void | 130 + 160 | 3 + 2 | Fixed | 0 | 31.0 | 1.60, 1.91 | 0.99 |

A third run was to repeat B with A's loops on B's machines. Its generators never offered any load, and their log was not kept.

## The executor is not the cause
The guess was that compiling, the key's round trip and the first commit made first results late. They do not.

| Run A, ms | All: mean / p99 | The 178 late queries: mean |
| --- | --- | --- |
| Between the client and the node, both ways | 5 / 26 | 11 |
| The same for the 4% that were forwarded to another node | 51 / 223 | 130 |
| Token and admission | 3 / 21 | 7 |
| Compiling | 3 / 19 | 8 |
| Binding the idempotency key | 12 / 48 | 23 |
| The first slice, until the seed is requested | 3 / 16 | 5 |
| **From then until a preview or row exists** | 294 / 805 | **627**, at a mean floor of 351 |
| From then until it is written | 1 / 14 | 3 |

The waits "before the seed" were at the seed's owner, and those "after the last response" at an owner that had not yet read it.

## The tail is a base rate and a few incidents
An *incident* is an interval of 2 s with refusals, or whose late milestones exceed 5% of its queries.

| | Intervals with an incident | Late outside them: first result | 90% of rows |
| --- | --- | --- | --- |
| A | 22 of 55 | 0.78% | 1.18% |
| B | 13 of 80 | 0.65% | 0.65% |

So the bounds leave about 0.35% of the queries for incidents. These were found:

- **Shard moves.** In A every node rerouted 10,000-13,000 requests, although each had an idle core. In about 30 of 79 traces of late rows, a request waited 0.7-1.5 s at a pod that had seen fewer than ten.
  Such a pod was either changing its owner or at the limit of seven in transit; the traces do not say which. [Weights now change](shard-balancing.md) only for a lasting delay.
- **A slow pod server.** In B one simulator lost two of its cores for 16 s. Urgent requests to it waited up to 6.5 s behind background ones, and its owner's network loops went from 0.6 to 1.6 cores. That one incident had two thirds of the late rows.
- **A lost lease.** In A one node lost its lease once, while its host stopped its cores for up to 127 ms at a time. It had 39% of the late first results' wait.
- **The collector.** A cycle lasts 1.5 s in every 25 and takes a core. On A's undisturbed nodes, a network loop's timer was over 20 ms late for 4% of all time, and for about a quarter of the time in a cycle.
  That holds for marking as for evacuation, so the cause is the lost core and not the barriers. Each of the two loops was already running or runnable for 53% of the time.

## Options
In B the settings changed every 10 s on all nodes together, so each row has about 4,600 queries. The incident fell unevenly on them, so only the medians compare.

| Setting | The process, cores | Median ratio: first result | 90% of rows |
| --- | --- | --- | --- |
| Unchanged | 1.67 | 0.576 | 0.978 |
| Pods are written and polled every 5 ms instead of 10-20 | 1.73 | 0.578 | 0.990 |
| Commits every 33 ms instead of 67, and query ticks half as long | 1.78 | 0.624 | 1.008 |
| Both | 1.81 | 0.573 | 0.973 |

**Shorter ticks gain nothing that shows, for up to 8% more CPU time.** By calculation they save 60-70 ms of a typical query's rows; probably the further wake-ups take that back. The unchanged row met no incident, and its p99 ratios were 1.39 and 1.39.

| A typical critical path of the rows in B, ms beyond the pod's own delay | Seed | Follow list | Profile | Post | Reaction | Delivery |
| --- | --- | --- | --- | --- | --- | --- |
| Median / p90 of 120-257 | 21 / 47 | 25 / 57 | 35 / 78 | 29 / 82 | 47 / 96 | 69 / 113 |

Every second node of B ran its collector and optimizing compiler under `SCHED_IDLE`. Their network loops were later than the others', not earlier, and their hosts also stole more, so it was not kept.

## What was kept
**Three network loops and two peer loops on four cores,** as in 0.3.0. [Earlier runs](thread-layout.md#two-network-loops-again) had already found that the node with the longest queues was nearly always one with two; going back to two for the CPU time was a mistake.
The evidence here is weak, because A and B differ in machines and weights too: the unchanged row of B took about as much CPU time per query as A, and had the lower median.

**A send window for background requests.** HTTP/2 requests had no order of priority, because one connection was assumed to take them all. Foreground requests now go first, and background ones wait in the pool while too many requests
are unconfirmed. What is in the path's buffers cannot be passed, so that bounds a foreground request's wait behind background ones. The first limit, 2,048, [probably throttled slow origins](where-the-time-goes-median-admission.md#why-the-last-ones-were-last) on sixty machines. With 8,192 the wait is 550 ms at a server that reads 15,000 a second. A full window sends a PING, so a server that
answers slowly but reads promptly is not limited. A limit on the age of unconfirmed requests was rejected on paper, since a quiet connection confirms only after 200-500 ms. `SendWindowTest` shows the order; the gain was not measured alone.
The window [now follows the delay](slow-servers.md).

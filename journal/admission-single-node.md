# When one node, or a past fault, may refuse everyone's queries

## Problem
In [ten minutes on sixty machines](where-the-time-goes-shared-threads.md#why-the-last-ones-were-last), nearly all refusals came from two rules, both at a median utilization near 0.5.

| Rule | What the metrics of all nodes showed |
| --- | --- |
| The slowest node scales the window | In each episode, that node's queue of `requests` stood at 300-1,000 ms, and its other queues below 70 ms. That figure is a fifth of the wait of background requests, which only the end of a query awaits. The refusals then lasted 5-10 s longer than the queue |
| A node refuses while a quarter of its queries are overdue | After a zone's loss every running query was 4-7 s late. The rule refused for 10 s after the queues were empty, and stopped takeovers too |

## Design
- For the first rule only, `requests` counts a third. One node now limits the cluster when background requests have waited 2.25 s, instead of 0.75 s. The bound for the end leaves about 5 s.
- The 8 s after the loss of a peer do not count toward a query's age, once for each query.

Excusing 8 s without a lost peer was simpler, but let a stalled node accept 241 queries where `AdmissionPolicyTest` allows 150.
Excusing the `cluster` delay of a query was rejected on paper: a slow owner, for which the rule exists, causes that same delay.

## Questions for twenty-one machines
On one machine, other processes decide when a node is short of CPU time, and a third of the cores is no zone. Twenty-one nodes have the reference load per node, and [earlier figures](shared-threads-on-virtual-machines.md#admission).

1. One node at a time loses most of its CPU time for 6 s. Are fewer queries refused, and what does that cost the tails?
2. A zone is cut off. When is the load accepted again?

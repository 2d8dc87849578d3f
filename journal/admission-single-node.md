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

## Method
The method was that of those earlier figures: 21 nodes of 4 cores, 700,000 pods, and 11 simulator machines chosen from 13. Four builds followed each other on the same machines, with one run each and different arrivals.
Each was offered 140 a second for 130 + 100 s, in which five nodes in turn had two or three busy loops of a higher priority beside them for 6 s. Then it was offered 84 a second for 20 + 70 s, and one zone was cut off for 30 s.

**These hosts were noisy,** and more so in some runs: one node lost over 2 cores throughout, and up to three others over 1. All eight records verified, and every accepted query ended. The three marked * are void, from pauses of 253-298 ms.

| | df5edb0a | These two changes | And [the steadier balancer](shard-balancing.md) | And a growing background share |
| --- | --- | --- | --- | --- |
| Order | Second | First | Third | Fourth |
| Stolen cores per node, mean | 0.38* | 0.37 | 0.56* | 0.29 |
| `busy` at 140 a second | 24.8% | **3.3%** | 9.3% | 0 |
| p99 ratio: first result, 90% of rows, end | 2.41, 2.66, 2.87 | 2.35, 2.06, 1.83 | 2.34, 2.02, 1.86 | 2.73, 2.22, 2.42 |
| µs per document | 34.9 | 32.0 | 32.8 | 29.1 |
| The zone: refused while it was away | 68%* | 62% | 85% | 76% |
| Refused after its return | 10% | 21% | 8% | 33% |

The last two builds also have [no skipping for a slow server](slow-servers.md), and the last has five small savings of CPU time.

- **The weight of `requests` helps.** At the same stolen time, refusals fell from 25% to 3%, and no tail grew. That is one pair.
- **The zone's recovery did not improve.** In the 15 s after the queues had drained, the former code refused up to 71 a second as `node_overloaded` and the new code up to 26, or 57 in the third run. The slowest node's limit took their place.
  After a cut, the slowest survivor owns half as many pods again, has no idle time, and keeps a backlog of 5-11 s for 15-20 s. Only moving its pods can help.
- **The first run exposed a cascade in the balancer.** Each burst lowered one weight, the others got more and followed, and after 200 s fourteen nodes had about 2,800 shards and six 4,500. The second and third columns differ by its remedy.

## What failed
A loop whose tick is late gives background requests 5% of its time. A tick is also late when the host wakes the thread late, so the guess was that these backlogs stood beside an idle loop.
The fourth build raised that share by 10 points for each second of the backlog's age, up to 25%. The backlog after the cut stayed, at 1,564 ms against 2,297, on a node with 0.15 idle cores: it was saturated, not starved.
At 140 a second nothing was refused, but on quieter hosts, and the tails were longer, with 45% of the late first results' waits at the slowest owner. The change was not committed.

## Open
- A node that has been slow for 1.5 s still lowers the whole cluster's rate for 10 s, which `ClusterAdmissionTest` requires for an owner that cannot give up pods.
- Nodes whose hosts add 20-60 ms at any load raise the mean delay. With a fifth of the nodes like that, the window limits the rate at a utilization of 0.67.

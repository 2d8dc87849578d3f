# Admission through transient delays

## Problem
Sixty machines offered 400 homepages a second (97f8f3a0) refused 7%, with a core idle on each. A series of all nodes' metrics, every 3 s, showed three causes.

| Observation | Cause |
| --- | --- |
| Every 31-33 s the mean delay rose to 17-22 ms for 3 s. The window fell by up to 40%, and most refusals came afterwards, at a delay of 4-8 ms | The collector's 30 s timer ran on a third of the nodes at once, since all had started together |
| For 10-15 s, half of the queries were refused at a utilization of 0.3-0.5, and the window did not change | By the code, only the limit for the slowest node holds the size constant. Shards left a node each time |
| After the loss of a zone at 60% of the capacity, the window fell from 116,000 to 16,000 and needed 30 s to return | The takeovers' backlog lasted 6 s |

In each case the refusals came after the queue that caused them. The delay follows admission by about 2.5 s, and a decrease of 40% a second continued for all of that time.

The counters of [the earlier runs](where-the-time-goes-median-admission.md#admission) also correct a guess. Their oscillation was not specific to the median: `node_overloaded` was the reason of 91% of the refusals
in run D, and of 45% in run E, which had the mean. They came from all nodes alike, which points to the rule for overdue queries. It refuses everything, 11 s after the queries that trigger it were accepted. **That rule is unchanged.**

## Design
The signal and the token buckets stay. The rate of finished documents, which each node now reports, bounds how far the window moves.

| Change | Before |
| --- | --- |
| The window falls by up to 40% a second only down to 0.8 of the size that sustains the finished rate, and then by 5% | 40% for as long as the delay lasted |
| Below 0.85 of its mean over 20 s, it returns in proportion to that distance while the queues are short | At most 10% a second, and less for 10 s after a decrease |
| It grows beyond that only while the time in flight is within 1.3 times its mean over 30 s | Whenever it was in use |
| A node counts in the mean as at most 8 ms above the upper quartile. That lowers the mean, so the target is 8 ms | At most 108 ms, against 9 ms |
| A single node limits admission once its delay has been above 150 ms for 1.5 s | At once, for up to 10 s |
| A node's peer delay is the median over its peers | The mean |

**This has more rules than before, where the aim was fewer.** Removing the 10 s without growth after a decrease failed two cases of `ClusterAdmissionTest`, and a faster return from the slowest node's limit failed one.

## Each change alone
`SimulatedCluster` had 60 nodes and one seed, and these rows used the first constants: 0.9 for the sustaining size, 0.9 for the recent mean and 2 s for a single node. Cells are the share of `busy`.

| Change | 270 a second; every 32 s, each third of the nodes is 30% slower for 3 s | 270; one node pauses for 0.3-0.7 s every 4 s | 250; from 3 to 13 s after 7 s of long queues everywhere |
| --- | --- | --- | --- |
| None | 3.3% | 7.9% | 44% |
| A cap on each node's delay, then twice the median plus 5 ms | 0.2% | 9.6% | 44% |
| A single node's delay must last | 3.7% | 0.03% | 44% |
| The sustaining size | 1.8% | 7.9% | 18% |
| The return to the recent mean | 1.4% | 7.9% | 4.7% |
| The limit on growth, then 1.8 times the sustaining size | 3.4% | 7.3% | 46% |
| All, with the cap at the upper quartile and the limit by the time in flight | 0.35% | 0.03% | 1.7% |

The existing cases of `ClusterAdmissionTest` have little margin on their one seed: many neighboring constants fail one or two. So the final constants were also run
with 30 seeds on three nodes at twice their capacity. The mean p99 ratio was 1.33 against 1.36 before, at 2% more throughput.

## Real processes
Four nodes had one core each, and homepages had 25 follows, or 1,800 documents. The capacity was about 33 a second while the machine was quiet, but its host took 0-33% of the time. One warm cluster switched between the
two policies every 30-40 s, three times, and the first 8-13 s after a switch are left out. A node that loses time is stopped by signals while a loop occupies its core. The records were scored but not verified.

| Disturbance, offered per second | Constants | `busy` before | `busy` after | p99 ratios before: first result, rows, end | After |
| --- | --- | --- | --- | --- | --- |
| A random node pauses for 0.3-0.5 s every 2-6 s; 25 | First | 41, 37, 0% | 23, 16, 0% | 2.41, 2.03, 1.61 | 2.47, 2.03, 1.75 |
| Two nodes lose half of their time for 3 s of every 12; 28 | Second | 34, 3.3, 0% | 1.0, 0, 0.1% | 1.69, 1.53, 1.50 | 1.75, 1.69, 1.51 |
| All nodes are stopped for 80% of 5 s; 20. From 5 s after that | Third | 27, 26, 47% | 0, 0, 7.9% | 1.23, 1.24, 1.65 | 1.29, 1.23, 1.80 |
| None; 70 | Second | 61, 60, 71% | 67, 56, 67% | 1.81, 1.61, 1.58 | 1.99, 1.77, 1.70 |
| Two nodes lose half of their time for 3 s of every 12; 64. Shards stayed | Final | 71, 54, 55% | 43, 48, 55% | 2.94, 2.87, 1.77 | **3.59, 3.17,** 1.82 |

The second constants had 0.9 for the sustaining size and a target of 9 ms, and the third 0.85 and 8 ms. Both had the first limit on growth under [What failed](#what-failed). A test suite shared the cores in the last row. In the first, the host took 33% during the first two old intervals and 26-27% during the new ones.

**Transients cost far fewer refusals. Under lasting overload the rate is the same, and neither policy keeps the bounds** for the first result and the rows on nodes of one core. The tails are up to 0.2 worse.
**Under overload with bursts, the trade is worse:** a quarter more is served, but the median ratio of the rows rose from 1.18 to 1.38. The former window never recovered between bursts, which happened to protect its queries.

**The limit on growth did not protect accepted queries.** With the simulator stopped for 86% of the time, the window peaked at 75,000 with it and at 163,000 without, from about 28,000, in one run each. Both sizes were above the
work in flight, so queries ran into their deadlines either way. It only keeps the window nearer to a load that the cluster has carried.

### Restarts and a cold cluster
**Both targets are missed.** At 17 a second, one node was drained and restarted every 78 s, and the policy alternated. The former refused 22% and 40%, and this one 18% and 24%, where 0.1% is required. A test suite shared the cores.
Most refusals came while a cold node was behind by 100-350 ms: it gets its full share at once, and a third of the pods when the next node drains.

| Cold cluster offered 30 a second: accepted per second | 0-20 s | 20-40 | 40-60 | 60-80 | 80-100 | 100-120 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 5 | 5 | 10 | 12 | 12 | 16 |
| After | 8 | 11 | 13 | 16 | 23 | 18 |

Those are single runs at different times. A node of one core has no idle time for two minutes, since it shares the core with its compilers.

## Twenty-one machines
One run, which included other changes, cut off a zone at 60% of the capacity. It refused 25% during the cut, where sixty machines had refused 76%, and served 90% again after 14 s. Two later dips of 20-30% each followed
3 s at a delay of 20-25 ms. Weights changed 13 s and 22 s after the cut, although no node had been slow before it.

## What failed
- **A long-term mean of 120 s for the time in flight.** After the pods had become twice as slow, half of the load was still refused 90 s later in `WorkWindowTest`. With 30 s it is served within 45 s, where the former window had no such wait.
- **Exempting a window below twice the sustaining size from that limit.** It then grew fourfold in a minute at a constant finished rate.
- **That limit without smoothing.** A burst raises the work before the rate, so a single node refused 1.4% of the interactive queries beside a batch job.

## Open
- This has not run on sixty machines, nor with a node whose packets are delayed.
- A restarted node should take its pods in steps, as a new one does.
- On 240 nodes the peer delay was 8-20 ms at any load, above the 8 ms that the baseline may reach, so the window stayed near its minimum.
- The rule for overdue queries should lower the rate in proportion, and not at all when one provider is the cause.
- Different collection intervals per node would remove the common peaks. Whether that shortens the tails is not known.

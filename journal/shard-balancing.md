# Moving shards away from slow nodes

## Problem

Every query needs every owner. In a run on 60 machines, one that also hosted a coordinator fell behind from about 190
homepages a second; its event loops lagged by 1.7 s when the median was 0.05 s. Admission can move queries off such a node,
but not its work as an owner.

## Options

| Option | Verdict |
| --- | --- |
| A fixed weight per node | Rejected on paper: the host's stolen time changes during a run |
| Each node changes its own weight | Rejected on paper: a handover completes only after 4 s without another change, and overlapping ones pause pods |
| The oldest member sets all weights once per round | Built: `--balance-shards`. It already receives every node's load report |

## The signal

The first version (ca5e938) used the queueing delay against the median, with rounds of 15 s and steps of 25%. It found a node
that was stopped for two thirds of the time on one machine. On 24 machines it did harm: weights scattered from 35 to 100 on
noise and never settled, and other owners rose from 59,000 to 81,000 documents a second. Lowering one weight had also raised
the cap of every other node, so the shards went wherever the hash preferred.

Without balancing, the same 3 or 4 of those machines were always the slow ones, 7-14% idle against a median of 26%. The signal
is now the CPU utilization over 40 s, a step is one shard, and the least utilized nodes receive one each at most. On the
same 24 machines it then lowered four weights and raised eight, and the p99 for the first result fell from 2.7-2.9 to 1.7-2.3 once it
had settled. That is one run, in which the compiler was still warming up too. On 60 machines the weights kept changing, because the
host's stolen time moves between machines.

## Back to the delay
With balancing on by default, utilization failed. Six of 60 machines lost 1.2-1.8 of their four cores to the host. Their backlogs reached 100,000-215,000
requests, and the admission window fell to its minimum four times in 400 s. Those six still owned 1,050-1,100 shards each, against a mean of 1,090.
Utilization has too little range: a saturated node reported hardly more than the others, admission moved its queries away, and between collapses it was idle.

The signal is again the standing delay, with what the first attempt lacked:

- It includes the fetcher's backlog. Background requests wait there, where no probe of an event loop sees them.
- A round uses medians, over its samples and over the nodes, and adds 15 ms to each, so noise stays inside a wide dead band.
- A decrease is proportional, by 20-70%. An increase is 3% per round, since each handover halves the rate of the moved pods for 9 s.
- The request counts outlive a round, so a round takes 7 s instead of 15.

| 400 homepages a second offered, one run each | Documents per node and second, by interval of 30-40 s | Longest backlog |
| --- | --- | --- |
| Utilization | 13,000-50,000 | 215,000 |
| Delay | 39,000 once, else 54,000-57,000 | 149,000 once, else under 50,000 |

The runs had different machines, and the second lost less time to its hosts (0.15 cores per node against 0.45), so they do not isolate the change.
In the second, one machine suddenly lost 1.7 cores. It gave up a third of its shards within 20 s, and the rate was back after 30 s.

## Equal utilization
The delay rule acted only on a node whose queue was about 20 ms longer than the median's. Admission holds the mean near 9 ms, so a merely slower node kept its share.
Of six machines that refused a quarter of their load, one had 2.2 idle cores and another 0.8, and a document cost about three times as much on the second.

| Option | Verdict |
| --- | --- |
| A narrower dead band for the delay | Rejected on paper: below saturation the delay is mostly noise from the host |
| A small correction in every round | Rejected on paper: the table tolerates 15%, so the weights would drift without feedback and move 1.5% of the pods per round |
| Utilization plus delay, smoothed; one full step beyond a tolerance | Chosen. Utilization is nearly linear in the share, and the delay supplies the range that it lacks at saturation |

| One run each | Idle cores, least and most | Served | p99: first result, 90% of rows |
| --- | --- | --- | --- |
| Six machines offered 40 a second, delay rule; half of the nodes had G1 | 0.8, 2.2 | 29.6 | 1.80, 1.82 |
| The same machines, this rule | 0.9, 1.2 | 30.5 | 1.62, 1.63 |
| 60 machines offered 400, this rule | 0.7, about 1.1 | not scored | |

The first two rows do not isolate the change: the collectors differed, and the fastest machine lost 0.3 cores to its host in the second. On 60 machines, 1.6% of the
shards moved in 80 s. A node that recovers stops within the tolerance, at about four fifths of an equal share, where the delay rule restored all of it.

## Only when a node falls behind
On 20 machines at the reference load per node (309add1e), equal utilization was a main cause of late queries. Every node had at least 0.98 idle cores, yet each
rerouted 10,000-14,000 requests in four minutes, and the shares ended between 2,188 and 4,327 shards. In about 30 of 79 traces of late rows, a follow list or post
waited 0.7-1.5 s at a pod that was under its limit. Each move also empties the moved pods' cache.

The samples of that run show why the weights never settled. A host takes over a core in episodes, and 9 of the 20 machines had one of 10-54 s within five minutes. Two
rounds and a handover take 20 s, so the shards mostly left when the episode was over, and then came back.

| Option | Verdict |
| --- | --- |
| React faster to utilization | Rejected on paper: more handovers, for nodes that delay nobody yet. Admission moves queries at no such cost |
| A fixed threshold of delay for a fixed time | Rejected on paper: too slow for a backlog of seconds, or too eager for 30 ms |
| Sum each node's delay beyond a tolerance, and move once the sum equals the cost of a handover | Chosen (`MemberWeight`) |

The tolerance is twice the median delay plus 15 ms, and the cost is 0.4 s. A delay of 150 ms thus takes 40% of the shards after 4 s, one of 50 ms after about 20 s, and
one of 30 ms never. The cost is an estimate: a handover makes about half of the queries late that start at 40% of a node's pods, for 9 s.

Shards return after 150 s without delay and at no more than the median utilization, so a node that is slow in episodes keeps its lower share. A node in its first minute under load needs
10 s. One that is new to the table starts at a quarter and doubles in the same way. A restarted node, and any in a cluster that still hashes all shards, gets its full share at once, and
only then loses what it cannot serve.

| `ShardBalancingTest`, five nodes on the simulated clock | Result |
| --- | --- |
| Speeds that differ by a factor of 2.3, with 15% noise, for 450 s | No move. The former rule equalized them |
| One node saturates | It has 40% fewer shards within 12 s |
| One node is at half speed for 20 s of every 80 | Its share never rises again in 400 s |

The rule was not run on real machines before this entry. Its price: a node at half speed now stays just below saturation, where it had the median's utilization.

## When forwarding hides the delay
On 60 machines (97f8f3a0), two nodes lost 2.0-2.4 of their 4 cores for minutes. By their received bytes they came down to 40% of a share, but only after 50-90 s and two handovers each. A third kept its pods for 110 s. Until then they had
0.1-0.3 idle cores and ran a fraction of their queries. A node forwards three quarters of its queries at twice the mean delay plus 8 ms, which holds it just within the tolerance of the weights, without any reserve.

Four real nodes of one core reproduced that. One was stopped for half of the time, in bursts of 10-60 ms. It stayed at 15-25 ms with all of its pods, until a burst put it 270-430 ms behind and all nodes refused.

| Option | Verdict |
| --- | --- |
| Move shards at a utilization above 0.9 | Rejected on paper: the reported utilization hides most stolen time, and the true one was 0.88-0.94 on slow machines against a median of 0.74 |
| A lower tolerance for every step | Rejected on paper: a host's wake-up latency does not fall with the load, so such a node would lose its shards in six handovers |
| Ten samples at that delay lower a full weight once, and it does not rise while the delay stays | Chosen |

One warm cluster was offered 26 homepages of 25 follows a second, about 80% of its capacity. The rules took turns twice, for 50 s from the start of the slowdown, with equal weights before each. A test suite shared the cores in the second round.

| Rule | `busy` | p99 ratios: first result, 90% of rows, end | The same in the last 26 s |
| --- | --- | --- | --- |
| The former | 9.8%, 5.0% | 2.30, 2.20, 2.01 | 2.55, 2.44, 2.07 |
| This rule, with a step to 60% | 2.0%, 9.8% | 2.16, 1.89, 1.72 | 2.07, 1.85, 1.53 |
| This rule, with a step to 40% | 0, 0 | 1.57, 1.53, 1.67 | 1.53, 1.40, 1.47 |

Every step now leaves 40% from seven nodes on. Up to five nodes it leaves 60% as before, which adds a tenth or more to each other node's share and which `ShardBalancingTest` expects. **The measurement favors 40% there too.**
No larger cluster has run with this rule. It may lower the weights of more nodes than need it, on hosts whose wake-ups are merely slow.

## Only for a durable delay
On 60 machines without a fault (332b79ce), shards moved every 10-20 s for ten minutes, and 10-15 nodes had a reduced share. In a sixth of the samples, some node's request backlog was above 100 ms.

Every node's delays from 21 machines on noisy hosts (df5edb0a, 140 homepages a second, five bursts of foreign load of 6 s) showed the mechanism. **It was a cascade.** Almost every node had bursts of 100-500 ms for 3-9 s, and four seconds
sufficed for a decrease. The shards left when the burst was over. They raised the other nodes' load, whose bursts then lasted longer. After 200 s, 15 of 21 nodes had a reduced share, and five carried about twice an equal one.
The guess had been that the rule for nodes that forward caused the moves. Most of these decreases followed a burst instead.

| Option | Verdict |
| --- | --- |
| Leave the request backlog out of the signal | Rejected on paper: it is the only queue that shows a saturated owner |
| Share handovers between decreases | Rejected on paper: late queries follow the number of moved pods, not of handovers |
| A higher cost of a handover alone | Not enough: the sum fell by only about 15 ms a second, so bursts 30 s apart added up. It now falls by 5% per sample |
| Six samples of a long delay, for every decrease | 10 decreases in the replay below |
| Six while all weights are full, and 15 otherwise | Chosen. A single saturated node is still relieved within 12 s |
| Restore another node's weight for each decrease beyond a limit | Rejected on paper: the moves would continue |
| No decrease while the mean weight is below 0.85 | Chosen. It covers a quarter of the nodes at 0.4 |

A node is now behind from twice the median delay plus 12 ms divided by its weight. That one threshold replaces the tolerance, the rule for nodes that forward, and its condition on utilization. A delay just above it takes 30 s.
The round after any change of owners lowers no weight, which replaces each node's own settling time. An increase multiplies by 2.5, so a recovery is one handover instead of two.

| Replay of those 197 s | Decreases |
| --- | --- |
| The former rule | 29 |
| This rule, with a sum that falls by 10% per sample | 2 |
| This rule | 3 |

The replay repeats each sample of 3 s three times, and has no feedback: its delays are those that the former rule's moves produced.

The price is a later reaction. A second slow node keeps its shards for 15 s and a handover, and one that only forwards its queries for 30 s. Once the mean weight is at its limit, a further slow node keeps all of them until another recovers.

Six real nodes of one core were offered 30 homepages of 25 follows a second. For 90 s, one node after another was stopped for half of 6 s in every 15. Then one was stopped for half of the time, in intervals of 10-60 ms, for 90 s.
There was one run each, with the same arrivals, and with the fall of 10%. Neither refused a query, and neither record was verified.

| Rule | Decreases in the bursts | The lasting slowdown lost shards after | p99 ratios: first result, 90% of rows, end |
| --- | --- | --- | --- |
| The former | 1 | About 75 s | 1.52, 1.51, 1.65 |
| This rule | 0 | About 35 s | 1.38, 1.41, 1.47 |

## What twenty-one machines corrected
With that rule (c0fbe5d2), the cascade was gone: four nodes had a reduced share after 200 s, and the largest share was about 1.2 times an equal one. But the hosts were noisier than in the former run, and it refused 9% against 3%, so the two do not compare. It showed two faults.

| Finding | Change | Evidence |
| --- | --- | --- |
| Three nodes were 100-400 ms behind in only half of their samples. One kept its share for 100 s, and two throughout | The sum falls by 5% per sample instead of 10% | The replay lowers all three. A fall of 3% or 2% did little more |
| After a zone was cut off, one node was 1.5-2.3 s behind for 18 s, and admission throttled all. It had given up every shard that the table named, but hashing ignores weights and kept it a fourteenth of the zone's | An excess of 600 ms in three consecutive samples is a *stall*. It lowers the weight in any state of the cluster, and lets the table assign the hashed shards | In those series, such samples belong to episodes of the two slowest machines, of one node at twice its share, and to two single samples |

The rule for stalls can lower the mean weight below its limit. Nodes at 0.4 with delays of 20-60 ms stay there: one at 0.16 still had 12-19 ms.

**One pair of runs on real processes showed no gain from those two changes.** Of six nodes at 26 homepages a second, two were killed, and a third was stopped for 60% of the following 50 s.

| Version | `busy` | First move, s after the kill | p99 ratios: first result, 90% of rows, end |
| --- | --- | --- | --- |
| 7eb489a7 | 31% | About 36 | 6.13, 5.28, 3.55 |
| 6cc2b568 | 32% | About 33 | 4.06, 4.12, 3.84 |

The slow node's first backlog peaked at 700 ms and moved nothing, since admission's throttling ended it near the threshold of a stall. Its second reached 1.8 s, and it then gave up shards twice within 15 s.
Both versions took over 30 s for a node that was 150 ms or more behind in most samples. Each change of the layout suspends the sum for 7 s, and so does the handover that only removes absent nodes from the table, which probably explains most of that time.
The next step is to suspend it only for changes that move shards, and to derive the threshold of a stall from admission's.

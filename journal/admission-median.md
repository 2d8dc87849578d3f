# Admission by the median node

**This design was reverted,** after [sixty machines](where-the-time-goes-median-admission.md#admission) showed the weakness described under [Real processes](#real-processes). Commits c32376c0 and c84339b1 have the code and its tests; "now" below means those.

## Problem
The [window](admission-window.md) followed the mean delay and the slowest node. On 60 virtual machines it refused 15% with 1.2 of 4 cores idle, and its rate swung between 195 and 420 a second.
On 20, at 133 a second, it refused 6.2% with 1.39 cores idle. Those refusals came in bursts of 5-20 s after stalls of one host, while the window was large enough in between.

## Design
| Before | Now |
| --- | --- |
| The mean delay, less a learned baseline, against 9 ms | The median delay against 8 ms, but only while the median utilization is above 0.75. Below that, only the 80th percentile counts, against 40 ms |
| A node's peer delay is the mean over its peers | The median, so a delayed peer raises nobody's but its own |
| Growth of at most 10% a second, suppressed for 10 s after any decrease | Up to 30% a second, in proportion to the idle CPU time, toward the size whose work would use 0.75 of the cores |
| Any node beyond 150 ms scales the window for up to 10 s | Only a node that has been beyond 150 ms for 2 s, from 220 ms on |
| Background requests count a fifth of their wait | Also now for the median; a fifteenth for the 80th percentile and the single node |
| An unused window returns to its initial size | It keeps 60% of the size that it last had in use |
| Stolen time counts up to twice the process's CPU time, which hid it on the worst machines | It counts in full |

[Which node runs a query](query-routing.md#slow-and-new-nodes) changed too.

## The comparison
`SimulatedCluster` ran 60 nodes with one seed, and the shard weights of 309add1e. In the last three rows, every node has 5 ms of jitter and 1.5 times the speed. On average 12% of them lose 1-2.2 cores for 5-55 s,
and one stalls by 0.2-0.6 s every 11 s. Cells are accepted queries a second, and the p99 ratio of the last response. The model has no priorities and averages the owners' delays, so it overstates a slow owner's delay
as a signal, and understates its effect on a query.

*Credits* applies the same control law at each owner, to that owner's own utilization and delay. A query needs every owner, so the smallest credit limits it. That variant was not committed.

| Load | 309add1e | Credits | **Median** | Median, without the limit for a single node |
| --- | --- | --- | --- | --- |
| Twice the capacity | 324, 1.31 | 295, 1.26 | 316, 1.31 | 316, 1.31 |
| The same, a quarter of the nodes at half speed: first 30 s | 225, 1.36 | 172, 1.52 | 238, 1.56 | 270, 1.53 |
| The next 60 s | 264, 1.36 | 219, 1.21 | 279, 1.50 | 277, 1.56 |
| Twice the capacity, one node delayed by 200 ms | 250, 1.19 | 78, 1.20 | 314, 1.30 | 314, 1.30 |
| A ninefold step of the load, to below the capacity: `busy` in 20 s | 26% | 16% | 13% | 13% |
| Nodes restart cold every 30 s, at 55%: `busy` with 3 and 60 nodes | 0.39%, 0 | 0.64%, 0.02% | 0.32%, 0.01% | 0.32%, 0.01% |
| Noisy hosts, 330 offered | 284, 1.44 | 145, 1.30 | 327, 1.45 | 329, 1.47 |
| 400 offered | 292, 1.45 | 135, 1.31 | 340, 1.49 | 386, 1.52 |
| 800 offered | 290, 1.43 | 140, 1.30 | 335, 1.48 | 388, 1.50 |

Credits are the worst node's pace by another name: they pay only where work can avoid an owner. **The limit for a single node still costs an eighth on noisy hosts.** It stays because two cases of `ClusterAdmissionTest`
require it: an owner that cannot give up pods keeps its queue below 0.75 s, and the rate halves during a stall of 8 s. Its refusals have the reason `slow_node`, so a real run shows what it costs.

## What failed
- **Growth by idle CPU time alone.** Utilization follows admission by 2.5 s, so a step from idle overshot, to a p99 ratio of 2.4. The recent rise of the work in flight now counts as load.
- **A window of exactly the measured capacity.** Buckets and Poisson arrivals need a reserve: it refused 4.9% at 95% of the capacity. The window grows from a fill of 0.48.
- **The median alone.** A slow quarter saturated unnoticed, at a p99 ratio of 2.1. Hence the 80th percentile.
- **A steep limit for a single node,** from 0.25 s to nothing at 0.5 s, cycled between 30 and 270 queries a second beside an owner that could carry about 210.
- **Counting compilers as load.** Three cold real nodes of one core then had a utilization of 1 and no queue, and their window never grew: 46% `busy` at 3 a second, against 18% before.
  A saturated CPU without a queue no longer stops growth; no undisturbed run has confirmed that.

## Real processes
**The model's result is not confirmed.** Three real nodes ran on a machine that other work oversubscribed about twofold. The rows with two cores ran side by side, with the admission classes as the only difference, but on cores with different foreign load.

| Cores per node, offered per second | Served, 309add1e | Served, this design | 90% of rows, p99 ratio | Remark |
| --- | --- | --- | --- | --- |
| 1, cold, 3 | 2.4 | 1.5 and 1.0 | 1.66 against 1.66 in the second | Two earlier variants, under more foreign load |
| 1, 12 | 3.4 | 4.1 and 4.3 | 1.83 against 1.75 and 1.90 | The same |
| 2, cold, 5 | 1.3 | 2.2 | 1.91 against 10.0 | Void: the new cluster's simulator paused for up to 1 s |
| 2, 24 | 2.5 | 6.1 | 2.22 against 8.97 | Void: it paused for up to 2 s |
| 2, 5, one node stopped for half of the time | 2.6 | 3.5 | 2.56 against 5.68 | Both void: the generators paused |
| Again: 2, cold, 5 | 1.8 | 3.3 | 2.45 against 1.85 | Other processes took 0.87 and 0.63 cores of each node |
| 2, 24 | 5.1 | 3.5 | 3.65 against 2.47 | 0.46 and 1.13 cores; the first is void |
| 2, 5, one node stopped for half of the time | 3.7 | 3.0 | 2.09 against 2.94 | 0.68 and 1.30 cores; the second is void |

Beside the stopped node, the end's p99 ratio was worse in both pairs: 3.2 and 3.7 against 2.4 and 1.9. That may be the price of tolerating one owner's background backlog, which among three nodes holds a third of all requests.

The fourth row shows a weakness. Work that waits for a starved pod server fills the window while the nodes have idle CPU time and no queue, so the window grew from 23,000 to 165,000 in 45 s,
and the accepted queries took seven times their floor. The earlier design had no signal for that either, but grew more slowly. Growth should stop when it no longer raises the rate of finished documents.

## Limits
- The constants were searched until the existing cases of `ClusterAdmissionTest` passed unchanged. Most neighboring values fail one or two, usually by under 10% of a limit, so those tests have little margin on their one seed.
- A single query is still charged documents. CPU time sizes the window, but a template whose documents cost more shows only after 2.5 s.
- The rules for new templates, compute-bound queries and cold starts are unchanged, and so are their two known issues.

## Extended deadlines
Two runs on virtual machines had no injected fault, and predate this design. The first included shard moves and a lapsed lease.

| Queries | 27,711 | 34,143 |
| --- | --- | --- |
| With over 10 ms of `cluster` delay | 80% | 11% |
| With over 10 ms of `overload` delay | 8.3% | 3.7% |
| Ran beyond their `timeoutMs` of 10 s | 0.3% | 1.9% |

The target of 1% is missed. Every query has requests at every owner, so one handover or one round trip above 200 ms extends all running queries, although few of them use the extension.
`overload` no longer counts the background backlog of the executor's own pods in full; that change was not measured.

# The collector of a node

## Problem

Every query waits for every node, so one node's pause delays all queries. G1 paused for about 150 ms every 15 s, and for up to 1.2 s beside
[hub queries](expensive-queries.md). That broke the latency bounds, and the 50 ms for [`busy`](overload.md).

[Earlier trials](thread-layout.md#the-collector) had used the generational modes of ZGC and Shenandoah, and assumed that JDK 17's collectors
without generations would cost more. That was wrong. A node has about 1.5 GiB live in 10 GiB, and its objects live for seconds, so marking everything
every 18 s takes a tenth of a core.

## Options

In each run, the four nodes of one cluster had different options, so they saw nearly the same load. Each had four cores, and other load ran on the
rest of the machine. Figures are the process's CPU use in cores, from one interval of 30-50 s; only those of one column compare.

| Collector | JDK 17, 10 GiB | JDK 25, 10 GiB | JDK 17, 2 GiB | Longest pause, ms |
| --- | --- | --- | --- | --- |
| G1 | 2.29 | 2.29 | 2.59, 2.50 | 161, 192, 90 |
| G1 with a pause target of 30 ms | 2.74 | | | 58, and paused for 13% of the time |
| ZGC, which got no huge pages from this kernel | 2.37 | 2.58 | | 8, 4 |
| **Shenandoah, one generation** | 2.34 | 2.51 | 2.63, 2.65 | 8, 11, 16 |
| The same without huge pages | | 2.64 | | 7 |

## Choice

Shenandoah costs no more than ZGC, and keeps compressed references, which the queries' memory accounting assumes. Its drawback is that Oracle's builds
lack it, so `bin/ltq` tests for it at each start of a node.

The side-by-side figures understated the cost. On a quiet machine at twice the rate per node, G1 served 65-72 homepages a second and Shenandoah 54-58, and
G1 met the latency bounds too, once [rows waited less for the log](row-latency.md). But its `busy` took 80-94 ms, and beside fifty hub queries the first result
took 2.3-5.0 times its floor at p99, against 1.4-1.6. A few users must not be able to do that to everyone, so Shenandoah is the default, and
`LTQ_JAVA_OPTS=-XX:+UseG1GC` the switch. [measurements-f72c94a.md](measurements-f72c94a.md#overload) has the runs.

ZGC had not lowered the tail on sixty virtual machines, because it saturated the slowest.
Shenandoah has not run there.

## On sixty machines
Side by side at 300-360 homepages a second, G1 used 1.99 cores and paused for 100-137 ms. Shenandoah, its generational mode and ZGC used 2.06-2.08 and paused for at most 3 ms.
Shenandoah stays. The heap is not touched at the start, although first touches are slow on those machines: three nodes on one machine would then not fit.

## What a concurrent cycle costs
With the shards balanced, the longest queues on 60 machines recurred on the same nodes every 31 s, the period of the collector. A cycle takes half a core for 2-4 s, and the node's delay rose
from 5 ms to 100-250 ms. About six of 60 nodes are in a cycle at any time, so this is the likely cause of much of the latency tail and of the refusals.

Six machines were offered 50 homepages a second, with one run of 60-70 s for each row after two minutes of warm-up. The G1 rows have huge pages and compact headers.

| Collector | Served | µs per document | p99: first result, 90% of rows | Pauses, ms |
| --- | --- | --- | --- | --- |
| Shenandoah | 27.5 | 49 | 1.72, 1.64 | |
| G1, which shrank its heap to 5 GiB | 34.7 | 38 | 1.66, 1.61 | 55-110 in the last seconds, every 4-6 s |
| G1 with a heap that does not shrink | 34.6 | 40 | 1.80, 1.76 | 93-624 |
| G1 with a young generation of 2.2 GiB | 38.2 | 38 | 2.16, 1.88 | 100-360 |

G1 serves a quarter to two fifths more, but no variant met the bounds, and its longest pauses come near a lease. Beside fifty hub queries, the last variant paused for up to 406 ms
and had ratios of 1.88 and 1.89. Shenandoah stays. The way forward is fewer live objects and less allocation, which shorten either collector's work.

Two cheaper ideas failed, on another six machines:

- The lowest scheduling priority for the collector's and the compiler's threads: 30.4 served against 30.5, and no shorter queues during a cycle. Stolen time rises with the
  machine's own load, so its idle cores are not free.
- Letting admission react only to a node's delay over 3 s. In `ClusterAdmissionTest` a saturated owner's queue then exceeded its bound.

The collector's control thread took 0.9% of a profile, mostly in system calls. It now sleeps 10 ms instead of 1; the gain was not measured.

## Fewer live objects
These figures are from `benchmarks/pinned-cluster.sh` on an idle machine: five nodes, JDK 25, 300,000 pods, `--direct-origin`, and async-profiler on two nodes. At 45 homepages a second a node allocated
about 5 KB per document and had 3.0 million live objects in 1.1 GB. The response cache's 127,000 entries of ten objects each, and two more for a projection, were about half of those objects.
An entry is now three objects, and one more for a projection. Three alternating runs of 90 + 32 s:

| | Before | After |
| --- | --- | --- |
| Live objects, millions | 3.10, 2.98, 3.01 | 2.25, 2.03, 1.99 |
| Marking, evacuation and updating references, ms per cycle | 965, 935, 934 | 795, 817, 719 |
| The collector's workers, % of CPU time | 2.2, 2.3, 2.4 | 2.0, 1.8, 1.9 |
| The cache, % of allocation | 0.3, 0.3, 0.3 | 2.6, 2.7, 2.5 |
| The bookie's memory table, % of allocation | 7.9, 9.1, 6.7 | 4.2, 3.2, 4.1 |
| µs per document | 34.1, 32.5, 30.7 | 29.7, 32.1, 30.2 |

The second column has [five other changes](owner-cost.md#a-profile-of-five-nodes) too. The first run on a fresh machine was always the slowest, so **the gain in total CPU time is within the noise**.
A hit now rebuilds its response, which costs most of what the bookie saves without its arena. Total allocation did not fall measurably.

## The pacer
The collector's log showed a cost that is neither a pause nor CPU time. During a cycle, Shenandoah makes allocating threads sleep once they are a tenth of the free heap ahead of its progress.
The same cluster had heaps of 8.6 GiB and was offered 50 homepages a second for 75 + 35 s, with the settings in rotation. Cycles count from a node's 55th second.

| Setting | Cycles that delayed threads | Longest delay of one cycle, all threads, ms | µs per document | First result, p99 | 90% of rows, p99 |
| --- | --- | --- | --- | --- | --- |
| The JDK's defaults | 28 of 119 | 822, 442, 806, 1,345 | 32.4, 27.7, 28.7, 30.2 | 1.28, 1.08, 1.13, 1.18 | 1.48, 1.33, 1.33, 1.38 |
| `ShenandoahMinFreeThreshold=25` | 0 of 105 | | 29.8, 29.3, 29.6 | 1.37, 1.12, 1.17 | 1.58, 1.30, 1.37 |
| **`ShenandoahPacingCycleSlack=60`** | 0 of 78 | | 28.3, 29.9, 28.5 | 1.12, 1.11, 1.10 | 1.33, 1.35, 1.37 |

No cycle degenerated to a pause. The earlier start takes a third more cycles, and its first run refused 5% of the queries. The slack costs nothing measurable, but **no gain in latency is established**:
cycles last only a second here, and several long delays fell in the warm-up. It has not run on the virtual machines, whose cycles last 2-4 s.

Turning off both the pacer and concurrent class unloading gave 1.12, 1.14 and 1.21 for the first result, against 2.03, 1.36 and 1.22, at 45 a second. It was not kept:
JDK 25 warns about the first option, and nothing would then slow a burst of allocation before the heap is full.

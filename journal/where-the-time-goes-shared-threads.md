# Where the time goes at full size, with shared threads and a steadier window

## Questions for sixty machines
[Twenty-one nodes](shared-threads-on-virtual-machines.md) met all bounds at the reference load per node. Sixty have three times the peers, and always a few machines that lose half of their cores.

1. Do 60 nodes of 4 cores now serve 400 homepages a second within all bounds, and if so, for ten minutes?
2. What does b095ab57 do on the same machines?
3. What is served at twice that rate, and what does a homepage now cost under `demand`?
4. One zone loses power at 240 a second. Does every accepted query end, and when is the load served again?

## Method
332b79ce ran on 60 nodes in three zones, with default settings, JDK 25, and uniform and direct origins over plain HTTP/2. There were 3 coordinators, 5 generators chosen from 7, and 32 simulator machines of 3 cores chosen from 41, each by a 12 s test of stolen time.
After A, the four simulators with the most stolen time were replaced and the cluster was restarted. B to E followed on that cluster, and F on the same machines. Every node's metrics were read every 5 s. [The table of 0.3.0](where-the-time-goes.md) says how the limit was counted.

**The answer to the first question is no. All six runs are void,** because simulators paused. One lost half of its time to its host in A, and another two thirds from the middle of B on. All six records verified.

| | A | B | C: twice the rate | D: `demand` | E: a zone loses power | F: b095ab57 |
| --- | --- | --- | --- | --- | --- | --- |
| Warm-up + measured, s | 180 + 600 | 180 + 600 | 15 + 45 | 45 + 30 | 15 + 105 | 150 + 60 |
| Offered / served per second | 400 / **397** | 400 / **388** | 800 / 401 | 1,000 / 996 | 240 / 172 | 400 / **234** |
| `busy` | 0.78% | 3.0% | 50% | 0 | 28% | 42% |
| µs per document; the limit is 8.6 | **27.8** | **29.6** | 30.2 | 86.9, or **92 ms** per homepage | 59.7 | **58.1** |
| p99 ratio: first result, 90% of rows, end | 1.87, 1.76, 1.69 | 3.14, 3.44, 2.89 | 12.3, 5.05, 3.05 | 3.22, 2.76, 2.60 | 7.63, 5.41, 3.32 | 3.62, 4.14, 7.69 |
| Median end, s | 6.2 | 7.5 | 11.3 | 5.9 | 8.7 | 24.4 |
| Coverage | 99.77% | 99.39% | 98.67% | 99.99% | 99.63% | 99.83% |
| Stolen cores per node: mean / most | 0.15 / 0.78 | 0.22 / 1.01 | 0.29 / 2.08 | 0.30 / 2.07 | 0.30 / 2.03 | 0.26 / 2.19 |
| Most stolen from a simulator; its longest pause, ms | 1.56; 318 | 1.01; 690 | 1.92; 740 | 2.04; 564 | 2.01; 334 | 1.90; 694 |
| Full answers verified | 201 | 193 | 13 | 95 | 76 | 39 |

**C and F are the closest pair,** since both were overloaded beside the same slow simulator; their offered rates and warm-ups differ. There the new code served 401 against 234, and ended queries in half the time. Its coverage was 1.2 points lower,
and its tails of the first result and the rows were worse. F's cost per document includes fixed costs over fewer documents.

## Run A
A homepage took 6,340 pod requests, 35% of its reads were cache hits, and the busiest simulator loop was 42% used.

| Seconds: median / p90 / p99 / last | Measured | The limit: the floors |
| --- | --- | --- |
| First result | 0.27 / 0.54 / 1.20 / 3.32 | 0.50 / 0.70 / 0.99 / 2.89 |
| 90% of rows | 1.41 / 1.88 / 3.11 / 7.33 | 1.38 / 1.63 / 3.15 / 4.96 |
| End | 6.21 / 7.39 / 8.82 / 12.9 | 5.79 / 6.25 / 7.56 / 9.38 |

| Cores of 4, mean | A | F |
| --- | --- | --- |
| Computing in user space | 1.35 | 1.56 |
| Kernel: sending, receiving, switching | 1.08 | 1.14 |
| Waiting for the disk | 0.05 | 0.04 |
| Stolen by the host | 0.15 | 0.26 |
| Idle | 1.30 | 0.95 |

Of the busy cores, 0.86 were outside ltq, mostly in the machines' network tunnel.

| ltq's threads in A | Running, cores | Waiting for a core | Switches per second | µs per document |
| --- | --- | --- | --- | --- |
| Network and peer loops | 0.99 | 0.89 | 2,740 | 17.4 |
| Query loops | 0.30 | 0.34 | 1,200 | 5.2 |
| API | 0.05 | 0.11 | 350 | 0.9 |
| All threads | 1.57 | 1.82 | 6,170 | 27.6 |

## Why the last ones were last
- **One simulator of 32.** In A, 1.8% of the first results and 2.8% of the rows were late, where 1% may be, and that simulator had 54% and 44% of their waits outside permits. Its three owners [skipped its excess](slow-servers.md), 22 documents per query, which is
  nearly all of the missing coverage. That kept the median end at 6.2 s, where [an earlier run](where-the-time-goes-median-admission.md) with four slow origins had the same coverage at 11.0 s.
- **Skipping does not suffice for a worse server.** From the middle of B on, queries took 10-11 s, even at 240 a second. Late ends waited at that simulator, and for permits at popular pods.
- **Single nodes still cause refusals.** Almost all of A's came in one episode of 10 s, and none in its last eight minutes. In B, one node's requests waited 364 ms for a few seconds, and the cluster refused about 600 queries, more than the bound allows in ten minutes.
- **Shards moved every 10-20 s throughout,** and 10-15 nodes of A had a reduced share, although few lost much time to their hosts. [The rule for nodes that forward](shard-balancing.md) was not run without, so its effect here is unknown.

A wrong guess was that replacing the slow simulator would give a clean run. Another one had lost 0.08 cores during A, and lost 2 a few minutes later. With 32 such machines for ten minutes, a run that is not void takes luck.

## The zone
Twenty nodes and a coordinator lost power, were unreachable for 20 s, and restarted. The nodes were members again 45-50 s after the loss. **All 20,457 accepted queries ended,** 816 of them after a resume.

| Seconds after the loss | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 | 30-35 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Accepted of 240 a second | 136 | 11 | 33 | 46 | 167 | 239 | 156 |

The aim of 90% within 10 s is missed. From 15 s on, most refusals were `node_overloaded`, at a median utilization of 0.44, so the rule on overdue queries is the likely cause. Dips recurred until 80 s after the loss, as shards moved to the returning nodes.
The slow simulator had already raised the queries' duration to 11 s before the fault.

## One quiet machine
Five nodes of four pinned cores were offered 33.3 homepages a second for 150 + 60 s, in three alternations. All six runs were within the bounds, and none was verified.

| | b095ab57 | 0d1cb918 |
| --- | --- | --- |
| µs per document | 34.2, 37.3, 31.8 | 23.2, 22.6, 22.9 |
| First result, ms: median; p99 | 197-225; 656-705 | 210-217; 680-693 |
| 90% of rows | 1,207-1,257; 2,626-2,756 | 1,242-1,247; 2,669-2,961 |
| End | 5,770-5,846; 8,084-8,191 | 5,910-5,966; 7,438-7,741 |
| Coverage | 99.980-99.990% | 99.998-99.999% |

**The ratio of the medians is 0.67,** where 0.6 is the aim. Of the 22.9 µs, the network and peer loops take 12.2, the query loops 4.6, the API 1.8 and the compiler 1.3.

## Next
1. Let one node's backlog hold back only its own share, and replace the rule on overdue queries. Those two rules appear to cause the refusals at 400 a second and the slow recovery of a zone.
2. Run the balancer with and without the rule for nodes that forward, on the same machines.
3. Give each simulator one origin, or more cores, so that it survives the loss of half of its time.
4. Under `demand`, leave the reactions of posts that cannot match encoded; that is an estimated 9 ms of the 92.

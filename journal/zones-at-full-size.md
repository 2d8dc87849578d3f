# A zone's loss on sixty machines

## Questions
[Six nodes on one machine](zones.md#checked) survive the loss of a zone, at a load that says nothing about capacity. With 60 nodes, 20 owners hand over their pods at once, and the survivors repair a third of all logs beside 90% of their own capacity.

1. One zone of three is cut off at 240 homepages a second. Does every accepted query end, when is 90% of the load served again, and does the return cause a second dip?
2. The same, when the zone loses power and restarts.
3. The warm-up for those runs offers 400 a second. With simulators chosen by their stolen time, is [the standing backlog of four origins](where-the-time-goes-median-admission.md#why-the-last-ones-were-last) gone?
4. What does a homepage cost under `demand` at 1,000 a second, when each query has 59 peers?

## Method
97f8f3a0 ran on 60 nodes of 4 cores in three zones, with default settings, JDK 25, and uniform and direct origins over plain HTTP/2. There were 3 coordinators, 4 generators of 4 cores, and 32 simulator machines, the best of 38 in a test of stolen time.
Every node's metrics were read every 3 s. The three loads followed each other. All three records verified, and all are void, because a simulator or generator paused for 367-510 ms.

| | `query` | `demand` | `query`, with a zone cut off |
| --- | --- | --- | --- |
| Warm-up + measured, s | 150 + 60 | 50 + 30 | 15 + 90 |
| Offered / served per second | 400 / 371 | 1,000 / 1,000 | 240 / 160 |
| `busy` | 7.2% | 0 | 34% |
| CPU time per document, µs; per homepage, ms | 33.9; 292 | 94.9; **101** | 53.8; 464 |
| p99 ratio: first result, 90% of rows, end | 4.19, 2.63, 2.33 | 4.26, 3.63, 1.43 | 10.1, 5.84, 2.65 |
| Median end, s; its floor | 7.3; 5.8 | 4.6; 4.2 | 6.6; 5.8 |
| Stolen cores per node: mean / most | 0.41 / 2.21 | 0.44 / 1.80 | 0.63 / 1.91 |
| Idle cores per node | 1.03 | 1.18 | 1.62 |
| Pod requests per homepage; cache hits | 6,369; 35% | 787; 33% | 6,913; 30% |

## The zone
Twenty nodes and one coordinator were cut off from everything for 35 s. **All 16,997 accepted queries ended,** where 0.3.0 lost 59. **The load was not served again while the zone was away:** 76% was refused.

| Seconds after the cut | Accepted per second | Median window, documents | Median utilization | Mean duration of the queries that ended, s |
| --- | --- | --- | --- | --- |
| Before | 240 | 105,000 | 0.55 | 6.4 |
| 6 | 94 | 96,000 | 0.57 | 11.9 |
| 9 | 5 | 45,000 | 0.67 | 14.1 |
| 12 | 0 | 16,000 | 0.38 | 15.1 |
| 22 | 47 | 17,000 | 0.32 | 6.1 |
| 34 | 165 | 55,000 | 0.49 | 6.1 |

The survivors' leases lapsed 52 times in the first 6 s, and 630,000 requests were rerouted. That backlog raised the cluster's delay to 66 ms, which cut the window to a seventh. The backlog was gone after 15 s, and **the rest of the outage was admission's slow recovery.**

The return caused a second dip: the worst second served 16%, and 90% was reached after 18 s. The shards were laid out again 17 s after the return, which rerouted 86,000 requests.
The loss of power was not tried, since it would have met the same admission.

## Four hundred a second
Choosing simulators helped, but their stolen time rose from at most 0.21 cores in the test to 1.03 under the load.

- **Refusals followed peaks of the mean delay,** of 11-18 ms for 1-3 s, while the median node's queues held 2-7 ms. Each cut the window by 40%, and it took 10 s to return.
- **Slow nodes kept most of their work.** The same four lost 1-2.2 cores throughout, and had queues of 30-90 ms, but still owned 70-80% of a normal node's shards.
- **The weights changed every 6-10 s.** Each change rerouted 5,000-10,000 requests, and gave every running query about 2 s of `cluster` delay. Without a change that was 0.05 s.
- **The median end twice rose from 6 to 10 s for about 20 s.** Late ends waited 5.4 s for permits at popular pods, and a third of their other waits lay at one origin.

## Demand
| Threads | Query loops | Peer loops | Network loops | API | The rest |
| --- | --- | --- | --- | --- | --- |
| ms per homepage, of 101 | 34 | 21 | 17 | 10 | 19 |

A node sent as many packets as under `query`, for a third of the documents. The generators had only 0.6 idle cores, so the latencies of this column include theirs.

# Where the time goes at full size, with paced loops

Sixty nodes of 4 cores were offered 400 homepages a second, as in [the table of 0.3.0](where-the-time-goes.md), which also says how the limit was counted. There were 3 coordinators, 2 generators and 32 simulator machines, all taken as they came.
The world was the reference one over plain HTTP/2, with uniform and direct origins. Nodes had default settings and JDK 25.

## Set 3: da49ebde with the changes of 350316f2 and 1a2db439, 200 + 60 s
The run is void, because one simulator paused for 429 ms. Its record verified: 68,271 queries, 82 full answers and 441 million pod requests. No earlier version ran on these machines.

| | Measured | The limit |
| --- | --- | --- |
| Served per second | **339** | 400 offered; about 1,900 by calculation |
| Accepted in one second: p10 / median / p90 | 195 / 370 / 420 | |
| `busy` | 14.7% | 0 |
| CPU per document, µs | **34.3** | 8.6 |
| First result, s: median / p90 / p99 / last | 0.34 / 0.63 / 1.18 / 5.46 | 0.51 / 0.70 / 0.92 / 2.95 |
| 90% of rows | 1.55 / 2.14 / 3.51 / 6.45 | 1.39 / 1.66 / 3.18 / 3.83 |
| End | 6.37 / 8.50 / 11.6 / 14.1 | 5.82 / 6.27 / 7.49 / 8.32 |
| p99 of each query's ratio to its floor | 2.20, 2.21, 2.16 | Bounds: 1.5, 1.5, 2 |

A homepage took 6,376 pod requests, 35% of its reads were cache hits, and the busiest simulator loop was 39% used.

| Cores of 4 | Mean | Median | p90 | Maximum |
| --- | --- | --- | --- | --- |
| Computing in user space | 1.21 | 1.22 | 1.43 | 1.59 |
| Kernel: sending, receiving, switching | 1.03 | 1.05 | 1.13 | 1.25 |
| Waiting for the disk | 0.05 | 0.05 | 0.06 | 0.10 |
| Stolen by the host | 0.43 | 0.21 | 1.13 | 2.22 |
| **Idle** | **1.20** | 1.24 | 1.55 | 1.77 |

| ltq's threads | Running, cores | Waiting for a core | Switches per second | µs per document |
| --- | --- | --- | --- | --- |
| Network loops | 0.61 | 0.52 | 1,600 | 12.6 |
| Peer loop | 0.36 | 0.31 | 1,380 | 7.3 |
| Query loops | 0.31 | 0.45 | 1,640 | 6.3 |
| Log, API, admission, collector, compiler and the rest | 0.38 | 0.95 | 2,580 | 7.9 |

In profiles of two nodes, a third of the peer loop went into TLS, Netty and the kernel for about 2,300 flushes a second, and 4% into opening sessions. A request to a pod had 461 bytes, against 146 on one node, since consecutive
requests seldom share a token. After 170 s, 9% of one node's samples in Java code were still in code of the first compiler.

| Late by | Share of queries | Cause, from 37, 31 and 2 traces |
| --- | --- | --- |
| First result | 3.7% | Waiting inside the engine, 98% of the excess; 41% of that wait follows the last response. Two owners had 30% of it |
| 90% of rows | 6.9% | Waits at every level, 88% of the excess. The five nodes with the least idle time lost 1.1-2.2 cores to their hosts, and three of them received the most late queries |
| End | 1.5% | Queues for permits at pods that store reactions |

**CPU time does not limit this run.** Admission refused 15% while 1.2 cores per node were idle, and its rate still swung by a factor of two. Queries wait for the few nodes that lose half of their cores.

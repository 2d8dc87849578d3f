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

## Set 4: 748a68d0 against b095ab57, 200 + 60 s
Each version ran once on the same machines, 748a68d0 first. Both runs are void, because a simulator paused for 295 and 439 ms. Both records verified: 80,864 and 70,149 queries, 114 and 95 full answers, and 516 and 451 million pod requests.

| | 748a68d0 | b095ab57 | The limit |
| --- | --- | --- | --- |
| Served per second | **402** | 334 | 400 offered |
| Accepted in one second: p10 / median / p90 | 372 / 405 / 429 | 187 / 375 / 409 | |
| `busy` | 0 | 16.1% | Bound: 0.1% |
| CPU per document, µs | **27.9** | 37.3 | 8.6 |
| First result, s: median / p90 / p99 / last | 0.30 / 0.59 / 0.93 / 2.98 | 0.29 / 0.56 / 0.84 / 2.16 | 0.50 / 0.71 / 0.94 / 2.72 |
| 90% of rows | 1.42 / 1.87 / 2.96 / 5.15 | 1.41 / 1.80 / 2.92 / 4.60 | 1.39 / 1.64 / 3.03 / 4.88 |
| End | 5.96 / 6.96 / 8.11 / 9.56 | 6.10 / 7.16 / 8.42 / 10.8 | 5.80 / 6.25 / 7.39 / 8.82 |
| p99 of each query's ratio to its floor | **1.87, 1.66,** 1.53 | 1.71, 1.51, 1.60 | Bounds: 1.5, 1.5, 2 |
| Coverage | 99.990% | 99.993% | Bound: 99.9% |
| Pod requests per homepage; cache hits | 6,296; 35% | 6,378; 35% | |
| Use of the busiest simulator loop | 34% | 36% | Bound: 90% |

| Cores of 4, mean | 748a68d0 | b095ab57 |
| --- | --- | --- |
| Computing in user space | 1.12 | 1.45 |
| Kernel: sending, receiving, switching | 1.09 | 1.11 |
| Waiting for the disk | 0.05 | 0.04 |
| Stolen by the host (maximum) | 0.24 (1.37) | 0.22 (1.40) |
| **Idle** | **1.39** | 1.10 |

| ltq's threads, 748a68d0 / b095ab57 | Running, cores | Waiting for a core | Switches per second | µs per document |
| --- | --- | --- | --- | --- |
| Network loops | 0.58 / 0.68 | 0.45 / 1.01 | 1,780 / 3,170 | 10.0 / 14.2 |
| Peer loops | 0.34 / 0.28 | 0.27 / 0.67 | 1,570 / 2,600 | 5.9 / 5.9 |
| Query loops | 0.32 / 0.38 | 0.42 / 0.61 | 2,070 / 1,890 | 5.5 / 7.9 |
| All threads | 1.59 / 1.78 | 1.87 / 3.42 | 8,340 / 11,230 | 27.7 / 37.0 |

| Late in 748a68d0 by | Share of queries | Cause, from 34 and 31 traces |
| --- | --- | --- |
| First result | 2.6% | Waiting outside pods, 87% of the excess: 38% of it after the last response, 32% before the seed and 28% before the follow list. One node that lost 1.37 cores received 14 of the 104 |
| 90% of rows | 1.9% | The pod limit at follow lists, 25% of the excess; waits at every level, 71% |

**A document costs a quarter less, and all 400 are accepted, but the tails of the first result and of the rows are longer.** Three causes are possible, and this pair does not separate them: a fifth more accepted load, the paced loops and the commit tick,
and generators that lost 1.84 cores to their hosts where they lost 0.33 in the other run. Three queries were resumed although no fault was injected; the cause was not traced.

The peer loop gained nothing per document. The bounds allow 1% of late queries, so the next steps are those that shorten the tail: moving work off a node that loses cores, and the wait between the last response and the delivered row.
The capacity above 400, a ten-minute run, and a run without `--direct-origin` were not measured.

# Other workloads and faults at 08737c5

These runs predate 0.3.0, and most have not been repeated. Nodes had 4 cores, default settings, and uniform and direct origins. The simulators were chosen from 37 by their stolen time.
Each row is one run, and latencies are p99 ratios to each query's floor. [Sixty nodes](sixty-nodes.md) has the other sets of machines.

## Other workloads

Rows marked * ran before that commit, when admission
[weighed background requests half as much](admission-window.md#the-weight-of-the-background-backlog).

| Nodes and workload | Offered per second | Warm-up + measured, s | Served | `busy` | µs per document | First result | 90% of rows | End |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Bound | | | | 0.1% | | 1.5 | 1.5 | 2 |
| 60; void | 400 | 110 + 600 | 370 | **7.4%** | 35 | **1.51** | **1.58** | **2.12** |
| 60 | 800 | 20 + 40 | 344 | 57% | 35 | **1.56** | **1.58** | 1.56 |
| 59* | 120 | 15 + 25 | 118 | 0 | 56 | 1.33 | 1.35 | 1.39 |
| 60 without `--direct-origin`; void* | 400 | 130 + 60 | 396 | **0.6%** | 36 | **1.82** | **1.83** | 1.73 |
| 6; void* | 60 | 120 + 80 | 32 | 47% | 38 | **1.81** | **1.71** | 1.52 |
| 6, HTTP/1.1, without `--direct-origin`* | 15 | 120 + 80 | 15 | 0 | 66 | 1.39 | **1.60** | 1.50 |
| 15, `demand`* | 400 | 120 + 80 | 366 | **8.0%** | 82 | **1.95** | **1.88** | 1.42 |
| 60, `demand`, `all-private`, TLS, DPoP (1% of signatures checked) | 400 | 80 + 50 | 398 | 0 | 223 | **1.95** | **1.66** | 1.26 |

In the void runs a simulator paused for 316-356 ms. The second and third runs followed a long one. All but the third were verified, the first
on 250,238 queries, 210 full answers and 1.6 billion pod requests. Its coverage was 99.98%, 35% of its reads were cache hits, a homepage took 6,299 pod requests, and the simulator was 34% used.

Under `demand` a homepage reads 1,054 documents. It gains less in [some worlds](demand-guard-cost.md). Over HTTP/1.1 each open request needs a connection, so pod servers need high limits on open files.

## Faults

These faults followed each other in one verified run of 60 nodes, offered 400 a second. A simulator paused for 296 ms after the third, which voids its score.

| Fault | Effect | Target |
| --- | --- | --- |
| A node killed | Running queries took 1.1 s longer at the median and **5.2 s** at p99 | 3 s |
| A node paused for 10 s | 1.2 s and **5.2 s** | 3 s |
| The leading coordinator killed | 1.8 s and 4.8 s | |
| A node on two cores for 50 s | 368 served a second, at 1.46, **1.55** and 1.52 | 90% of capacity |
| A node's packets delayed by 200 ms for 45 s | **292** served a second, at 1.49, **1.58** and 1.74 | 90% of capacity |

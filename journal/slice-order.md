# The order of slices

## Problem
Under `demand`, 15 machines served 400 homepages a second, but the first result took 2.2-2.4 times its floor at p99. The two query loops were runnable for 82% of the time, and a slice
waited 10 ms on average and 64 ms at p99. A first result needs at least five slices in sequence, and each queued behind those of all other queries.

## Options
| Option | Verdict |
| --- | --- |
| Five times longer slices for 600 ms, and a shorter pause between empty previews | On 15 of 60 nodes under `query`, 2.7% of the first results were late, against 2.5-3.0% in the other groups |
| 128 urgent requests instead of 32 | 2.5% in that run, with longer backlogs. Not kept |
| Least CPU time first | Rejected on paper: large homepages are already the tail of the rows |
| A third query loop | Half the delay on 7 of 15 machines, which also lost half as much time to their hosts. Not kept, since it gives cross products another core |
| **Earliest deadline first** | A slice may wait for 1/16 of its query's age, and at most 150 ms |

Age alone would let a new cross product starve older homepages, so each consecutive slice adds 4 ms of slack.

## Result
Five overloaded nodes ran on pinned cores of one virtual machine. The order changed every 15 s in the running processes, twice each way. Ratios are p99.

| Rule | Order | Served per second | First result | 90% of rows |
| --- | --- | --- | --- | --- |
| `query` | By arrival | 48, 52 | 1.52, 1.57 | 1.54, 1.49 |
| | By deadline | 48, 52 | 1.39, 1.32 | 1.38, 1.42 |
| `demand` | By arrival | 144, 156 | 1.78, 1.91 | 1.58, 1.73 |
| | By deadline | 146, 153 | 1.38, 1.41 | **1.69, 1.78** |

Under `demand` the rows pay for it. On 15 separate machines that lost 0.6-0.7 cores each to their hosts, the same alternation showed no effect.

# The operating point under overload

## Problem

With a target delay of 20 ms, accepted queries missed the latency bounds at twice the capacity, and `busy` took up to 200 ms at p99. A target
of 4 ms nearly met the bounds, but once cut the rate from 33 to 4 a second. [measurements-f72c94a.md](measurements-f72c94a.md#overload) has the current figures.

## The target

Three nodes of three cores were offered 70 homepages a second, and the settings changed in the running processes. Each row is one interval of 21 s.
Other load ran on the remaining cores and moved the rate by 15% between equal settings, so these only show a trend.

| Setting | Accepted per second | Utilization | First result, p99 | 90% of rows, p99 |
| --- | --- | --- | --- | --- |
| 20 ms | 34.6 | 0.82 | 2.16 | 1.90 |
| 20 ms, a third of the time for accepting background requests | 33.2 | 0.83 | 2.11 | 1.71 |
| 8 ms, a quarter of that time | 26.9 | 0.70 | 1.60 | 1.75 |
| **4 ms**, three intervals | 24.8, 21.3, 21.8 | 0.59-0.68 | 1.45, 1.30, 1.18 | 1.50, 1.44, 1.62 |
| 4 ms, flushing to pods every 5 ms and to peers every 3 | 28.0 | 0.76 | 1.27 | 1.44 |
| 2 ms | 19.5 | 0.57 | 1.30 | 1.48 |
| A target utilization of 0.7 | 26.0 | 0.69 | 1.41 | 1.58 |

Seven of eight requests cannot add a row, so the guess was that stricter priorities would keep the bounds near saturation. They did not. Below 4 ms
the rows gain nothing more, probably because their tail is then the wait for permits ([background-requests.md](background-requests.md)).

A delay that refusals do not remove must not drive the rate to zero. So the 4 ms apply only down to a utilization of 0.55, and below that the limit is
still 20 ms. Tightening the target only while many queries are refused was rejected on paper: clients that retry would keep the cluster in that state.

On a quiet machine, five nodes alternated three times between 0da1cfa and a variant with half the flush intervals and a tenuring threshold of 1.
The host disturbed the first pair. In the others the variant accepted 82 and 86 a second against 74 and 82, with no shorter tail. It was
not kept, because [packets cost more between machines](thread-layout.md).

## The time of `busy`

Its median is 1 ms, and its tail is the young collection. For a p99 of 50 ms, the part of the pauses beyond 50 ms must stay below 1% of the time.

| Option | Result |
| --- | --- |
| A tenuring threshold of 1 | No shorter pauses, so the time goes into objects that survive for the first time |
| `ContentArena`: one object per read document instead of three | At about 75 a second, the median pause fell from 175 to 155 ms, and `busy` from 112 to 84 ms at p99. These are separate runs, with other changes between them |
| ZGC on nodes of two cores, without huge pages, beside other load | 12 ms against 228, but 20 homepages a second against 30 |
| ZGC on nodes of four cores, three alternations on a quiet machine at over ten times the capacity | 6-8 ms against 54-58, and all latency bounds met, at 3-24% less throughput |

That result led to [a concurrent collector as the default](garbage-collector.md).

A node pinned to some cores counted the load of all cores as its own, up to twice its process's. It now reads only its own cores.

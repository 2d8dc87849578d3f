# What the fixes of 0.3.0 cost

6a36ad67 (0.2.0) and 783030c8 alternated three times on one machine with 32 cores (AMD EPYC) and JDK 25. Each run was
`benchmarks/overload/run DIR 80:75:25` and then `ltq verify`: five nodes of four pinned cores, offered 80 homepages a second,
without `--direct-origin`. The few fixes after 783030c8 were not measured.

| Commit | Served per second | `busy`, % | µs per document | First result, p99 ratio | 90% of rows | End |
| --- | --- | --- | --- | --- | --- | --- |
| 6a36ad67 | 43.3, 55.7, 53.3 | 45.7, 29.8, 32.2 | 35.6, 31.0, 32.3 | 1.51, 1.49, 1.22 | 1.60, 1.57, 1.55 | 1.44, 1.52, 1.59 |
| 783030c8 | 51.7, 48.6, 45.8 | 38.0, 41.0, 42.1 | 33.2, 33.3, 33.6 | 1.41, 1.21, 1.44 | 1.59, 1.52, 1.57 | 1.49, 1.44, 1.47 |

All six runs were verified, and none was void. At the median, the fixes serve 9% less and take 3% more CPU time per document.
Both lie within the range of 0.2.0. But its first run waited 44 s for the host's CPUs, and its other two beat every run of
783030c8, so a cost of about that size is likely.

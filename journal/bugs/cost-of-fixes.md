# What the fixes of 0.3.0 cost

In each of three series, 6a36ad67 (0.2.0) and a later commit alternated three times on one machine with 32 cores (AMD EPYC) and
JDK 25. Each run was `benchmarks/overload/run DIR 80:75:25` and then `ltq verify`: five nodes of four pinned cores, offered
80 homepages a second, without `--direct-origin`.

## 025d2ae5

| Commit | Served per second | `busy`, % | µs per document | First result, p99 ratio | 90% of rows | End |
| --- | --- | --- | --- | --- | --- | --- |
| 6a36ad67 | 48.7, 51.6, 53.3 | 37.5, 34.0, 32.9 | 33.0, 32.0, 30.4 | 1.31, 1.23, 1.25 | 1.58, 1.45, 1.67 | 1.52, 1.48, 1.49 |
| 025d2ae5 | 38.5, 55.6, 59.4 | 51.0, 29.2, 28.3 | 41.9, 29.9, 29.6 | 1.30, 1.44, 1.26 | 1.62, 1.63, 1.61 | 1.58, 1.55, 1.57 |

All six runs were verified, and none was void. Each missed the bound on `busy`, and all but the second of 6a36ad67 missed that on
90% of the rows. They met the other bounds. The runs of 6a36ad67 waited 72, 46 and 1 s for the host's CPUs, and those of 025d2ae5
waited 62, 10 and 1 s.

At the median, 025d2ae5 serves 8% more and takes 7% less CPU time per document. But its first run was the worst of the six on both
counts, and its range contains that of 0.2.0, so this series shows neither a cost nor a gain in throughput. The p99 ratio of the end
was higher in every run of 025d2ae5 than in any of 0.2.0, by 5% at the median. In the earlier series, 0.2.0 spanned 1.44-1.59 on that ratio.

## 9a765811

| Commit | Served per second | `busy`, % | µs per document | First result, p99 ratio | 90% of rows | End |
| --- | --- | --- | --- | --- | --- | --- |
| 6a36ad67 | 48.6, 51.5, 46.2 | 37.6, 38.5, 45.4 | 36.5, 31.2, 33.0 | 1.31, 1.27, 1.47 | 1.54, 1.63, 1.57 | 1.44, 1.47, 1.50 |
| 9a765811 | 49.8, 42.5, 52.9 | 36.8, 46.6, 34.0 | 33.3, 36.4, 33.2 | 1.28, 1.46, 1.28 | 1.60, 1.65, 1.53 | 1.44, 1.60, 1.41 |

In six verified runs, 9a765811 served 2% more at the median and took 1% more CPU time per document, both within the range of 0.2.0.

## 783030c8

| Commit | Served per second | `busy`, % | µs per document | First result, p99 ratio | 90% of rows | End |
| --- | --- | --- | --- | --- | --- | --- |
| 6a36ad67 | 43.3, 55.7, 53.3 | 45.7, 29.8, 32.2 | 35.6, 31.0, 32.3 | 1.51, 1.49, 1.22 | 1.60, 1.57, 1.55 | 1.44, 1.52, 1.59 |
| 783030c8 | 51.7, 48.6, 45.8 | 38.0, 41.0, 42.1 | 33.2, 33.3, 33.6 | 1.41, 1.21, 1.44 | 1.59, 1.52, 1.57 | 1.49, 1.44, 1.47 |

In six verified runs, 783030c8 served 9% less at the median and took 3% more CPU time per document, both within the range of 0.2.0.

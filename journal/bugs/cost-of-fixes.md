# What the fixes of 0.3.0 cost

In each of two series, 6a36ad67 (0.2.0) and a later commit alternated three times on one machine with 32 cores (AMD EPYC) and
JDK 25. Each run was `benchmarks/overload/run DIR 80:75:25` and then `ltq verify`: five nodes of four pinned cores, offered
80 homepages a second, without `--direct-origin`.

## 9a765811

| Commit | Served per second | `busy`, % | µs per document | First result, p99 ratio | 90% of rows | End |
| --- | --- | --- | --- | --- | --- | --- |
| 6a36ad67 | 48.6, 51.5, 46.2 | 37.6, 38.5, 45.4 | 36.5, 31.2, 33.0 | 1.31, 1.27, 1.47 | 1.54, 1.63, 1.57 | 1.44, 1.47, 1.50 |
| 9a765811 | 49.8, 42.5, 52.9 | 36.8, 46.6, 34.0 | 33.3, 36.4, 33.2 | 1.28, 1.46, 1.28 | 1.60, 1.65, 1.53 | 1.44, 1.60, 1.41 |

All six runs were verified, and none was void. Each missed the bounds on `busy` and on 90% of the rows, and met the others.
The runs of 6a36ad67 waited 11, 6 and 2 s for the host's CPUs, and those of 9a765811 waited 3, 18 and 2 s.

At the median, 9a765811 serves 2% more and takes 1% more CPU time per document. Both lie within the range of 0.2.0, so this
series shows no cost. It cannot exclude one of a few percent: the runs of 0.2.0 alone span 11% of their median rate.

## 783030c8

This earlier series lacks the 46 commits to the code from 783030c8 to 9a765811, which include new limits in admission.

| Commit | Served per second | `busy`, % | µs per document | First result, p99 ratio | 90% of rows | End |
| --- | --- | --- | --- | --- | --- | --- |
| 6a36ad67 | 43.3, 55.7, 53.3 | 45.7, 29.8, 32.2 | 35.6, 31.0, 32.3 | 1.51, 1.49, 1.22 | 1.60, 1.57, 1.55 | 1.44, 1.52, 1.59 |
| 783030c8 | 51.7, 48.6, 45.8 | 38.0, 41.0, 42.1 | 33.2, 33.3, 33.6 | 1.41, 1.21, 1.44 | 1.59, 1.52, 1.57 | 1.49, 1.44, 1.47 |

All six runs were verified, and none was void. At the median, 783030c8 serves 9% less and takes 3% more CPU time per document.
Both lie within the range of 0.2.0. But its first run waited 44 s for the host's CPUs, and its other two beat every run of
783030c8, which suggested a cost of about that size. The series of 9a765811 did not reproduce it.

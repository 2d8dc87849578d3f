# Shared threads and the steadier window on virtual machines

## Questions
A wake-up costs several times more on virtual machines than on one host, and only there do single nodes lose cores for minutes. Twenty-one nodes with the reference load per node show both.

1. Do [shared threads for the loops](shared-loop-threads.md) lower the CPU time there without lengthening the tails?
2. Does the admission window now survive the collector's cycles, and [the loss of a zone](zones-at-full-size.md#the-zone)?

## Method
21 nodes of 4 cores in three zones had default settings and JDK 25. There were 700,000 pods on 22 uniform and direct origins over plain HTTP/2, and 11 simulator machines and 2 generators, chosen from 13 and 3 by their stolen time.
The code was 711e3afb, with and without a4ac64dd and a957861b. Each column is one run, and the first two had the same arrivals. All records verified, and **none is void.**

| | Own threads | Shared threads | Shared, at twice the rate |
| --- | --- | --- | --- |
| Order; warm-up + measured, s | Last; 140 + 60 | First; 140 + 60 | Third; 20 + 50 |
| Offered / served per second | 140 / 141 | 140 / 141 | 280 / 168 |
| Within all bounds | **Yes** | **Yes** | No |
| p99 ratio: first result, 90% of rows, end | 1.35, 1.43, 1.43 | 1.39, 1.49, 1.44 | **1.72, 1.74,** 1.66 |
| Median first result; 90% of rows, ms | 257; 1,341 | 281; 1,365 | 360; 1,568 |
| CPU time per document, µs | 30.1 | **28.3** | 27.3 |
| Of that, the network and peer loops | 17.2 | 15.8 | 15.6 |
| Their wait for a core, in cores; their switches per second | 1.34; 4,060 | 0.85; 2,640 | 1.50; 3,980 |
| Stolen cores: per node; per generator | 0.13; 0.04 | 0.23; 0.86 | 0.19; 0 |
| Idle cores per node | 1.41 | 1.30 | 0.96 |

**Shared threads save 6% of the CPU time, and are kept.** Their run's medians are 24 ms later. That may be their cost, or that of its higher stolen time; one pair does not say. These hosts were quieter than any set of sixty so far.

## Admission
The window stayed between 140,000 and 165,000 documents through the collector's cycles, and nothing was refused in either measured interval. Both warm-ups had one episode of refusals, about 70 s after the start of the load, which lasted 10-15 s.

In the second run, one zone was cut off for 30 s at 84 homepages a second. Every accepted query ended.

| | 97f8f3a0, on 60 nodes | With the steadier window, on 21 |
| --- | --- | --- |
| Refused while the zone was away | 76% | 25% |
| 90% accepted again after, s | Never | 14 |
| 90% served in every later second after, s; the aim is 10 | Never | 24 |
| After the return: worst second; 90% from, s | 16%; 18 | 18%; 8 |

In the first 9 s, the requests that waited for the lost owners filled the window. Both later dips followed 3 s of 20-25 ms of delay, with the survivors at a utilization of 0.7.

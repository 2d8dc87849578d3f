# Where the time goes at full size, with median-driven admission

## Questions for sixty machines
[Twenty nodes](first-result-tail.md) met the latency bounds outside a few incidents, whose causes had since been changed. How often incidents occur, and what 59 peers cost, shows only at full size.

1. Do 60 nodes of 4 cores serve 400 homepages a second for ten minutes within all bounds? **No.**
2. What does b095ab57 do on the same machines?
3. Offered 800 a second, how many does the new admission serve, and are they within the bounds?
4. What does a homepage cost under `demand` at 1,000 a second? Not measured: two runs to explain the first result took its place.

## Method
There were 60 nodes, 3 coordinators, 4 generators of 6 cores and 64 simulator machines of 3 cores with one origin each, all taken as they came. Origins were uniform and direct, over plain HTTP/2. Nodes had default settings and JDK 25.
[The table of 0.3.0](where-the-time-goes.md) says how the limit was counted. The runs followed each other in the order of the columns, and **the hosts took twice as much time from the last two as from the first.** Only D and E had like conditions.

**All five are void,** because simulators paused. All five records verified. One simulator per origin did not prevent the pauses; none was replaced, which was a mistake.

| | A: d1055c7e | B: the same, at 800 | C: b095ab57 | D: 4a0727c0 | E: eaab8886 with the earlier admission |
| --- | --- | --- | --- | --- | --- |
| Admission; send window | Median; 2,048 | Median; 2,048 | Mean; none | Median; 8,192 | Mean; 8,192 |
| Warm-up + measured, s | 200 + 600 | 30 + 60, after A | 150 + 60 | 150 + 90 | 150 + 90 |
| Stolen cores per node: mean / most | 0.32 / 2.18 | 0.39 / 1.54 | 0.43 / 2.59 | 0.63 / 2.70 | 0.64 / 2.57 |
| Longest simulator pause, ms | 534 | 421 | 300 | 746 | 392 |
| Served per second | **381** | 387 | 254 | 162 | 200 |
| Accepted in one second: p10 / median / p90 | 362 / 397 / 427 | 229 / 415 / 480 | 153 / 277 / 331 | 1 / 41 / 408 | 45 / 187 / 381 |
| `busy` | 4.8% | 52% | 36% | 59% | 50% |
| µs per document; the limit is 8.6 | **32.6** | 32.5 | 50.2 | 55.3 | 49.7 |
| p99 ratio: first result, 90% of rows, end | 2.85, 2.62, 3.31 | 4.96, 4.03, 5.12 | 2.31, 1.98, 2.10 | 14.2, 7.78, 5.67 | 6.29, 4.38, 3.94 |
| Median end, s; the floor's is 5.8 | **11.0** | 15.8 | 6.5 | 20.5 | 12.4 |
| Coverage | **99.77%** | 99.76% | 99.99% | 99.99% | 99.99% |
| Lapsed leases, with the warm-up | | | Not read | 66 | 58 |
| Full answers verified | 94 | 14 | 11 | 14 | 17 |

**Every run of the new code has worse tails than 0.3.0's.** E is closest to the code that was kept. It had half as much stolen time again as C, so these runs do not show whether that code is better or worse than 0.3.0 on such hosts.

## Run A
A homepage took 6,335 pod requests, 35.5% of its reads were cache hits, and the busiest simulator loop was 61% used.

| Seconds: median / p90 / p99 / last | Measured | The limit: the floors |
| --- | --- | --- |
| First result | 0.32 / 0.63 / 1.53 / 13.0 | 0.50 / 0.70 / 0.92 / 3.01 |
| 90% of rows | 1.58 / 2.18 / 3.79 / 13.0 | 1.38 / 1.63 / 3.08 / 5.90 |
| End | 11.0 / 13.9 / 17.5 / 30.4 | 5.78 / 6.25 / 7.43 / 9.85 |

| Cores of 4, mean | A | C |
| --- | --- | --- |
| Computing in user space | 1.33 | 1.47 |
| Kernel: sending, receiving, switching | 1.18 | 1.10 |
| Waiting for the disk | 0.04 | 0.04 |
| Stolen by the host | 0.32 | 0.43 |
| Idle | 1.05 | 0.92 |

| ltq's threads, A / C | Running, cores | Waiting for a core | Switches per second | µs per document |
| --- | --- | --- | --- | --- |
| Network loops | 0.69 / 0.68 | 1.12 / 1.12 | 2,150 / 2,590 | 12.7 / 18.5 |
| Peer loops | 0.40 / 0.30 | 0.83 / 0.76 | 1,950 / 2,040 | 7.3 / 8.2 |
| Query loops | 0.32 / 0.36 | 0.69 / 0.65 | 1,630 / 1,430 | 5.9 / 9.8 |
| All threads | 1.76 / 1.82 | 3.79 / 4.02 | 8,470 / 9,110 | 32.4 / 49.7 |

C's cost per document includes fixed costs over a third fewer documents, and a younger process.

## Why the last ones were last
**Four of 64 origins had a standing backlog, and every query reads every origin.** In 88 of A's 94 manifests, the last document came from one of those four, and they had 89% of the documents lost to the deadline.
Three of their simulators lost 0.7-1.05 of 3 cores to their hosts; the fourth was not examined. The two worst sent 4-7% fewer bytes than other simulators. Their owners also had 54% of the late first results' wait.

Whether the simulator or ltq limited those origins is not established:

- [The send window](first-result-tail.md#what-was-kept) of 2,048 allows one connection 38,000 requests a second, an origin's demand, only while a confirmation takes under 54 ms. It is now 8,192. The worst origin of A was still the worst in D and E, where its simulator paused repeatedly.
- **A backlog in a connection pool is the worst place for one.** It holds the pods' permits, so foreground requests wait for it despite their priority. Admission and the shard weights see only the backlog before a loop, so neither reacts.
- In D and E, late ends clustered at the last origins of the shard order. Whether the table gives those to slow nodes was not examined.

A wrong guess was that counting arrivals at their confirmation keeps a busy, stalled pod from being skipped, since `pod_unavailable` had halved. A test of that case passed without any change, and the manifests then showed the four origins.

## Admission
In D the accepted rate swung between 0 and 400 with a period of 40 s. The window admitted 400 a second for 15 s while little ended, until the nodes refused everything as overloaded. E, under the same stolen time, served more and ended 8 s sooner.
That is one pair, but it agrees with [the local runs](admission-median.md#real-processes), and with B, whose accepted queries took almost three times their floor. **The median-driven window was therefore reverted.**

The earlier admission did not protect E's queries either. Leases lapsed about 60 times in four minutes, and E's queries had 6.5 s of `cluster` delay on average. Perhaps the lease of 800 ms is too short for a node that loses two thirds of its cores, or its renewal waits behind other traffic.

## One quiet machine
Five nodes of four pinned cores were offered 33.3 homepages a second for 150 + 60 s, in three alternations. The candidate still had the median-driven admission, which refused nothing.

| | b095ab57 | d1055c7e |
| --- | --- | --- |
| µs per document | 35.6, 46.1, 33.9 | 24.4, 25.2, 26.9 |
| First result, ms: median; p99 | 200-236; 666-743 | 203-216; 678-705 |
| 90% of rows | 1,222-1,264; 2,732-2,996 | 1,220-1,254; 2,657-2,979 |
| End | 5,784-5,878; 8,022-8,187 | 5,912-5,919; 7,254-7,433 |
| Coverage | 99.982-99.988% | 99.998% |

The ratio of the medians is 0.71, where 0.6 is the aim. The host disturbed b095ab57's second run, which refused 2.1%; without it the ratio is 0.73. The other five were within the bounds.
This machine was slower for b095ab57 than [the last one](data-plane.md#one-quiet-machine), which gave 0.81, and the changes in between were estimated at under 2 µs. So part of the difference may be the machine's.

## Next
1. Choose simulators by their stolen time under load before any long run, and read the median end during its warm-up.
2. Keep a slow origin's backlog before the permits, and let admission and the weights see it. Reproduce that on one machine with a throttled simulator.
3. Find out why leases lapse on slow hosts.
4. Let the admission window grow only while the rate of finished documents does, and compare it again.
5. Compare two network loops and one peer loop with three and two on the same machines.

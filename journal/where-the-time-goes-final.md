# Where the time goes in release 0.4.0

## Questions for sixty machines
One machine holds five nodes of the reference size, and twenty-one machines have a third of the peers and of the slow hosts. So only the full size answers these.

1. Does the final code serve 400 homepages a second within all bounds for ten minutes? If not, which rate does, and what happens at twice that rate?
2. What do b095ab57, and the final code without `--direct-origin`, do on the same machines?
3. What does a homepage cost under `demand` at 1,000 a second?
4. What is served beside one node with 200 ms of packet delay, and after a zone is cut off?

Every earlier run of this size was void, because a simulator with two origins fell behind when its host took its time. These runs give each of the 64 origins a machine of its own.
Only 56 machines were quiet enough for that, so eight had two origins.

## Method
dff1fb1d, whose engine is that of the release, ran on 60 nodes of 4 cores in three zones, with default settings and JDK 25, over plain HTTP/2. There were 3 coordinators. The 6 generators and 56 simulator machines were chosen from 92 by a 12 s test of stolen time.
Each load had a new seed. A to F followed each other on one cluster, with pauses of 55-65 s; G and H each had a fresh one. Every node's metrics were read every 5 s. [The table of 0.3.0](where-the-time-goes.md) says how the limit was counted.

**The answer to the first question is no: 300 a second are within the bounds, and 400 are served but outside them.** Rates between the two were not tried, and 300 ran for two minutes, not ten. All records verified.

| | Offered / served | Warm-up + measured, s | `busy` | µs per document | p99 ratio: first, 90% of rows, end | Coverage; manifests | Stolen: mean / most | Longest pause of the harness, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 400 / **400** | 180 + 600 | 0.07% | **27.7** | 1.73, 1.66, 2.35 | 99.999%; 33 | 0.26 / 1.19 | 633: void |
| B, **within the bounds** | 300 / **298** | 45 + 120 | 0 | 28.3 | 1.41, 1.48, 1.41 | 99.997%; 46 | 0.25 / 1.20 | 202 |
| C, within the bounds | 200 / 200 | 30 + 60 | 0 | 31.9 | 1.38, 1.47, 1.39 | 100.000%; 29 | 0.34 / 2.01 | 128 |
| D: twice B's rate | 600 / 412 | 25 + 45 | 32% | 27.8 | 2.34, 2.05, 3.03 | 100%; 16 | 0.29 / 2.17 | 251: void |
| E: `demand` | 1,000 / 998 | 45 + 30 | 0.02% | 79.9, or **85 ms** per homepage | 2.08, 1.79, 1.40 | 100%; 24 | 0.33 / 2.31 | 494: void |
| F1: a zone is cut off | 240 / 212 | 30 + 80 | 13% | 42.3 | 8.93, 4.93, 2.41 | 99.997%; 18 | 0.33 / 1.80 | 208 |
| F2: packet delay | 400 / 400 | 50 + 50 | 0 | 28.0 | 1.75, 1.74, 1.93 | 99.994%; 15 | 0.28 / 1.69 | 206 |
| G: b095ab57 | 400 / **287** | 150 + 60 | 29% | **45.8** | 1.62, 1.55, 1.57 | 99.992%; 13 | 0.31 / 1.89 | 231 |
| H: no direct origins | 400 / 394 | 150 + 60 | 0.35% | 29.7 | 2.17, 1.94, 1.81 | 99.993%; 34 | 0.31 / 2.05 | 396: void |

- **On the same machines, the release serves 1.4 times what 0.3.0 does, at 0.60 of its CPU time per document.** With simulators that keep up, 0.3.0 serves far more than the 207 and 234 of earlier runs.
- **Under overload, 0.3.0 protects its accepted queries better.** D and G were both offered about 1.4 times what they served, and all three tails of D are longer. Its median end was 8.0 s against 6.1 s. The window now tolerates
  [transients](admission-transients.md) and [one node's backlog](admission-single-node.md), which took A's refusals from 0.8-3% to 0.07% and is the likely cause here. One owner had 37% of the late ends' waits in D.

## Run A
A homepage took 6,358 pod requests, 35% of its reads were cache hits, and the busiest simulator loop was 49% used.

| Seconds: median / p90 / p99 / last | Measured | The limit: the floors |
| --- | --- | --- |
| First result | 0.29 / 0.57 / 0.89 / 4.31 | 0.50 / 0.70 / 0.92 / 2.89 |
| 90% of rows | 1.44 / 1.87 / 3.08 / 5.39 | 1.38 / 1.63 / 3.08 / 4.64 |
| End | 6.17 / 8.49 / 12.65 / 16.54 | 5.80 / 6.26 / 7.44 / 8.55 |

| Cores of 4, mean | A | G |
| --- | --- | --- |
| Computing in user space | 1.34 | 1.49 |
| Kernel: sending, receiving, switching | 1.06 | 1.12 |
| Waiting for the disk | 0.05 | 0.04 |
| Stolen by the host | 0.26 | 0.31 |
| Idle | 1.23 | 0.99 |

Of A's busy cores, 0.83 were outside ltq, mostly in the machines' network tunnel.

| ltq's threads in A | Running, cores | Waiting for a core | Switches per second | µs per document | In E, ms per homepage |
| --- | --- | --- | --- | --- | --- |
| Network and peer loops | 0.99 | 1.08 | 2,520 | 17.2 | 34 |
| Query loops | 0.30 | 0.40 | 1,130 | 5.2 | 31 |
| API | 0.06 | 0.14 | 350 | 1.0 | 6 |
| All threads | 1.57 | 2.20 | 5,820 | 27.5; the limit is 8.6 | 85 |

## What stands between ltq and the limit
| Bound | Late in A, where 1% may be | Why the last ones were last |
| --- | --- | --- |
| First result | 1.9%; 0.6% in B | Of a mean excess of 323 ms, 296 were not at a pod's limit. They were spread over the nodes: 41% after the last response, 34% before a follow list, 20% before the seed. Threads wait for a core 1.4 times as long as they run. The generators also lost 0.7 cores each, which counts as latency |
| 90% of rows | 2.2%; 0.9% in B | 42% of the excess was the wait for permits that other queries held. That part does not fall with CPU time: the ratio is 1.47 at 200 a second too |
| End | 2.8% | Mostly two episodes of 15-30 s. In each, a node reported a delay of 0.25-0.3 s, and 100,000-180,000 requests moved to other owners. In the second, a lease lapsed and two simulators paused for 0.5-0.6 s. Outside them the mean end was mostly 6.0 s |

**A document costs 3.2 times the limit, and the aim of twice is missed.** The loops take 17 of the 28 µs, and [their profile is flat](session-cost.md): five further savings removed 0.9% together.
The prototype's layout, with flat records and URLs that stay bytes, was never built as a whole. It is the remaining way to 800 a second, and fewer busy cores would also shorten the first two tails.

## Faults
Twenty nodes and a coordinator were cut off for 35 s, 10 s into F1's measurement. **All 22,329 accepted queries ended,** 506 of them after a resume.

| Seconds after the cut | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 | 30-35 | 35-40 | 40-45 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Refused of 240 a second | 61 | 215 | 75 | 23 | 29 | 4 | 4 | 106 | 3 |

24% were refused during the cut, against 76% [at first](zones-at-full-size.md#the-zone), and at most 9 a second as `node_overloaded`. By the score's rule, which wants 90% in every later second, recovery took 33 s, and the dip at the return 5.6 s.

In F2, one node's packets were delayed by 200 ms for the whole measurement. It had handed over its pods within 11 s, and nothing was refused.

## One machine
Five nodes of four pinned cores were offered 33.3 homepages a second for 150 + 60 s, in three alternations. The first two runs of 48c9d30c verified; the others have no verdict.

| | b095ab57 | 48c9d30c |
| --- | --- | --- |
| µs per document | 39.7, 39.9, 36.4 | 22.7, 27.5, **49.1** |
| Within the bounds | Yes, yes, yes | Yes, yes, **no: 31% `busy`** |
| The machine's wait for its host, s | 161, 50, 3 | 35, 39, **1,596** |
| First result, ms: median; p99 | 198, 223, 207; 682, 843, 747 | 215, 217, 374; 700, 695, 1,279 |
| End, s | 5.78, 5.83, 5.77; 8.00, 8.10, 8.13 | 5.91, 5.92, 6.39; 7.55, 7.63, 9.23 |

**The ratio of the medians is 0.69,** where 0.6 is the aim. The host probably spoiled the last run, which was not repeated. [An earlier, quieter series](where-the-time-goes-shared-threads.md#one-quiet-machine) gave 0.67.

## Every target
| Target | Required | Measured | Met |
| --- | --- | --- | --- |
| Homepages a second within the bounds, for ten minutes | 400 | 300, for two minutes | No |
| CPU time per document on 60 machines | 26 µs | 27.7 | No |
| The same on one machine, against 0.3.0 | 0.6 | 0.69 | No |
| `demand`, per homepage | 70 ms | 85 | No |
| 20 million pods under `demand` | 4,000 a second | [2,199](ten-times-the-users.md), on earlier code | No |
| 240 nodes against 60 | 70% | About 25%, on earlier code | No |
| Twice the capacity | 90% of it, in bounds | 412 a second, outside the bounds | No |
| Idle CPU time while refusing | At most 25% | 27% of all cores in D, or 29% of those not stolen | No |
| One node delayed by 200 ms | 90%, in bounds | 100% of 400, which is outside the bounds without the delay too | In rate only |
| A quarter of the nodes at half speed | 90%, in bounds | Not measured | |
| A node killed or paused at peak: added time | 1.5 s; 3 s | Not measured at peak. [Five lightly loaded nodes](paired-faults.md), on earlier code: 1.1 and 3.1 s for a kill, 2.8 and 6.4 s for a pause | No |
| A zone is lost: queries without an end; recovery | 0; 10 s | 0; 33 s | Half |
| A rolling restart: `busy` | 0.1% | [6.3%](stepwise-return.md) on six small nodes. A join was not measured | No |
| A cold cluster at 90% of its capacity | 60 s | Not measured at full size. A's rising warm-up had up to 26% `busy` after 100 s | |
| CPU time with subdomains and TLS; with HTTP/1.1 and TLS | 1.5; 3 times | [2.3-3.0; 2.4-2.9](provider-targets.md) | Half |
| `demand` with all features of real providers on 60 machines | 400 a second | Not measured | |

# Making the comparison with Comunica fair

**Problem.** A ratio means nothing if the other engine does other work or runs a bad plan. The harness therefore measures
both processes from outside, counts requests at the simulator, and hashes the rows. The hashes exposed most of the
following. Except for the results in docs/comparison.md, times are single runs on a busy machine.

| Attempt | Observation | Decision |
| --- | --- | --- |
| The viewer's follow lists as further seeds | Comunica ended with 0 rows after 9 requests | One seed; its pattern extractor is restricted to the viewer's `sn:followList` |
| The WebID as seed | 1,024 rows for the 1 of short 1, in the default configuration too: the profile is read twice | The seed has no fragment |
| Source pruning left on | Short 2 ended with 0 rows after 1 request, in the default configuration too | Removed. It now traverses, but has no row after 120 s |
| Only bind and blocking hash joins removed | A homepage of 17,157 requests had not ended after 98 s of CPU. The plan had six nested loops, two of them cross products | `join-tuning.js`. It then ends with ltq's 702 rows, in 48 s on an idle machine |

**Goals: 50 times less CPU, the first row 5 times sooner, the end twice as soon.** In the runs without a limit for Comunica (below), the end
meets its goal always, the first row only when cold on a saturated machine, and CPU time never. Turning off the optimizing compiler more
than halves the CPU time of the first homepage, and costs more from the fifth on.

**Wrong guess:** that ltq would win SolidBench's small queries apart from the pod limit. A JVM's first query of one
document takes 1.6 s of CPU against Comunica's 0.2 s. Class loading is the cause; the command now avoids half of it with a
[class archive](interface-timings.md).

**Time on the pod limit.** Before `--request-rate` existed, pod patterns that
made each document a pod disabled the limit on the simulator. The difference in the end time is 69 of 76 s for
short 3, whose forums all lie under one limit.

## Without a limit for Comunica

At 0345dc5, on JDK 17 and without the process's start, Comunica sent one pod up to 263 requests in a second and ended sooner on 14
of 15 templates: discover 1 in 2.1 s against 5.2, and short 3 in 16.4 against 76.4. Homepages, as ltq's seconds and Comunica's:

| Homepage | First row | End | CPU |
| --- | --- | --- | --- |
| The first | 1.6, 6.0 | 5.6, 47.9 | 12.2, 60.8 |
| Mean of the fourth to sixth | 0.5, 1.6 | 4.3, 40.0 | 1.75, 47.5 |
| The first, on a saturated machine (922d6fa) | 2.2, 11.1 | 6.1, 69.1 | 14.4, 88.8 |
| The same, ltq without the optimizing compiler | 1.5 | 5.6 | 6.1 |

## The same limit for both

`pod-limiter.js` gives Comunica ltq's permit rule. A limiter that counts from the send would be faster for either engine, but
bounds no arrivals. Times now include the process's start, so that moving work into a constructor gains nothing.

The limit explained nearly all of the gap. In single runs the command still lost discover 1, discover 6 and short 4, by 0.02-0.28 s,
because of its [start](first-query.md). The guess that waiting requests would occupy Comunica's 256 iterators was wrong: short 3
took 78.4 s with them and 78.7 s with the 4,096 that it now has.

ltq's default rule answers short 1 and short 5 from two documents in 0.7 s. It finds only 10 of the 11 rows of short 3, so the
comparison keeps `solid`.

## Every template at c1a6b36

The method was that of [the comparison](../docs/comparison.md), but the simulator had its own cores. Times are seconds, as medians of three runs.

| Query | Requests: ltq, Comunica | 10 a second: command | Embedded | Comunica | 1,000 a second: command | Comunica |
| --- | --- | --- | --- | --- | --- | --- |
| discover 1 | 27, 27 | 4.83 | 6.12 | 4.86 | 2.82 | 2.98 |
| discover 2 | 27, 27 | 4.68 | 6.02 | 4.96 | 2.67 | 2.95 |
| discover 3 | 78, 78 | 8.45 | 9.36 | 8.69 | 3.60 | 3.86 |
| discover 4 | 32, 32 | 4.69 | 5.74 | 4.89 | 2.79 | 2.94 |
| discover 5 | 27, 27 | 4.62 | 5.64 | 4.80 | 2.73 | 2.89 |
| discover 6 | 45, 45 | 4.78 | 6.04 | 4.96 | 2.68 | 2.94 |
| discover 7 | 60, 72 | 4.69 | 5.83 | 5.00 | 2.91 | 3.49 |
| discover 8 | 19, 18 | 1.28 | 2.33 | 1.46 | 1.14 | 1.41 |
| short 1 | 28, 28 | 4.64 | 5.74 | 4.93 | 2.70 | 3.04 |
| short 2 | 39, 3,700 | 3.19 | 4.29 | no row in 100 | not run | not run |
| short 3 | 3,642, 4,502 | 74.9 | 76.4 | 77.4 | 5.15 | 15.4 |
| short 4 | 1, 1 | 0.97 | 1.97 | 1.25 | 1.08 | 1.32 |
| short 5 | 24, 28 | 4.35 | 5.29 | 5.37 | 2.99 | 3.30 |
| short 6 | 1,535, 1,799 | 38.6 | 39.6 | 40.2 | 6.49 | 10.8 |
| short 7 | 3,639, 4,503 | 75.7 | 76.1 | 79.4 | 5.50 | 17.2 |

The command lost 2 of 45 single runs at the default rate. In six further runs at that rate, of b43f831, it had the lower median on
all 14 queries that Comunica ends, and lost 5 of 84 single runs.

## Every template at 0.4.0

The code was df5edb0a. The engine and the simulator shared two cores, and the machine's load average was about 25-75 on 32. Comunica is still 0.6.1: 0.8.0 was not
available for installation. Short 3, 6 and 7 ran at the same time on those cores. Times are seconds, as medians of three runs at 10 requests a second.

| Query | Command | Embedded | Comunica |
| --- | --- | --- | --- |
| discover 1 | 4.96 | 6.47 | 5.05 |
| discover 2 | 5.00 | 6.69 | 5.20 |
| discover 3 | 8.61 | 10.15 | 8.91 |
| discover 4 | 4.93 | 6.47 | 5.40 |
| discover 5 | 4.81 | 5.95 | 4.96 |
| discover 6 | 4.88 | 6.42 | 5.19 |
| discover 7 | 4.96 | 6.73 | 5.26 |
| discover 8 | 1.54 | 2.91 | 1.73 |
| short 1 | 4.92 | 6.57 | 5.22 |
| short 2, one run | 3.76 | 5.26 | no row in 60 |
| short 3 | 75.3 | not run | 81.5 |
| short 4 | 1.35 | 3.01 | 1.64 |
| short 5 | 4.64 | 6.15 | 5.67 |
| short 6 | 38.9 | not run | 40.0 |
| short 7 | 75.6 | not run | 83.6 |

The first homepage ended after 7.5, 6.3 and 8.8 s against 78, 53 and 73 s, and the third after 3.6, 3.5 and 3.6 s against 20, 26 and 29 s. Comunica computes throughout, so the busy
machine slows it more than ltq: on four cores at c1a6b36 the medians were 6.8 against 46.5 s and 3.5 against 19.8 s.

### The complex templates

They are those of SolidBench 1.7.1, unchanged at its commit fce8ff2. Each ran once, at 1,000 requests a second, and never at the default rate.

| Query | Requests: ltq, Comunica | End: command | Comunica | CPU: command | Comunica | Rows: ltq, Comunica |
| --- | --- | --- | --- | --- | --- | --- |
| complex 1 | 4,517, 5,377 | 5.5 | 50.2 | 3.6 | 58.7 | 7, 6 |
| complex 2 | 3,642, 4,506 | 5.3 | 20.0 | 4.1 | 24.8 | 20, 20 |
| complex 3 | 3,946, 4,814 | 5.1 | 25.7 | 3.8 | 30.1 | 0, 0 |
| complex 4 | 5,414, 6,274 | 7.0 | none in 60 | 5.3 | 72.1 | 10, 0 |
| complex 5 | 3,642, 4,502 | 5.5 | 20.7 | 4.7 | 26.1 | 20, 20 |
| complex 6 | 5,414, 6,274 | 6.7 | 23.0 | 4.0 | 29.0 | 0, 0 |
| complex 7 | 3,642, 4,506 | 5.3 | none in 60 | 4.2 | 69.9 | 18, 0 |
| complex 8 | 3,116, 3,704 | 6.5 | 15.0 | 3.5 | 16.6 | 20, 20 |
| complex 9 | 3,642, 4,506 | 5.0 | 22.5 | 3.2 | 28.0 | 20, 20 |
| complex 10 | 5,712, 6,572 | 6.7 | none in 60 | 3.8 | 69.5 | 5, 0 |
| complex 11 | 4,517, 5,377 | 5.1 | 23.3 | 3.7 | 29.3 | 10, 10 |
| complex 12 | 5,414, 6,330 | 6.6 | none in 60 | 4.3 | 73.4 | 0, 0 |

The hashes differ for complex 1 and 5, also in a second run (5.3 against 55.3 s, and 5.9 against 25.3 s). Comunica lacks the one person without an employer, whose `OPTIONAL` is unmatched,
and puts other forums without posts into the first 20. Whether that comes from Comunica or from its tuning was not established. `SolidBenchTest`, given these templates once, verified all 12 of ltq's answers
against Jena ARQ. Three are empty with these parameters, so they compare only the traversal.

`ltq bench solidbench` had not substituted complex 1's first name, because the template writes `$firstName`. That query matched every name until this comparison. `QueryWriterTest` covers it.

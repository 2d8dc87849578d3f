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

[The comparison](../docs/comparison.md) has the method and a summary. Times are seconds, as medians of three runs.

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

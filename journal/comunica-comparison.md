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

**Goals: 50 times less CPU, the first row 5 times sooner, the end twice as soon.** In the [figures](../docs/comparison.md), the end
meets its goal always, the first row only when cold on a saturated machine, and CPU time never. Turning off the optimizing compiler more
than halves the CPU time of the first homepage, and costs more from the fifth on.

**Wrong guess:** that ltq would win SolidBench's small queries apart from the pod limit. A JVM's first query of one
document takes 1.6 s of CPU against Comunica's 0.2 s. Class loading is the cause; the command now avoids half of it with a
[class archive](interface-timings.md).

**Time on the pod limit.** The engine has no switch that disables the limit, and should have none. Pod patterns that
make each document a pod have that effect on the simulator alone. The difference in the end time is 69 of 76 s for
short 3, whose forums all lie under one limit.

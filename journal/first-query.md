# The cost of a JVM's first query

**Problem.** Under one pod limit, ltq and Comunica differ on a small query only by their start. The command sent its first
request after 590 ms: 80 of the JVM, 170 of picocli, 60 each of Logback and Netty, 100 of Jena and the rest in the engine, all in sequence.

Seconds from the start of the process to the end of a query of one document, which takes the pod 0.34 s. Each cell has the
medians of two series of seven alternating runs, on JDK 25 and a busy machine. Each row includes those above it.

| Version | HTTP, 2 cores | HTTP, 4 cores | HTTPS, 2 cores | HTTPS, 4 cores |
| --- | --- | --- | --- | --- |
| Before | 1.03, 0.88 | 0.97, 1.03 | 1.21, 1.27 | 1.23, 1.33 |
| Jena, Netty and Jackson initialize in parallel with picocli | 0.98, 0.90 | 0.86, 0.86 | 1.21, 1.27 | 1.16, 1.12 |
| Logback is configured in code, and the archive covers TLS and `--file` | 0.98, 0.81 | 0.82, 0.84 | 1.10, 1.16 | 1.01, 1.03 |
| The archive covers most of picocli | 0.94, 0.80 | 0.79, 0.85 | 1.11, 1.10 | 0.99, 1.00 |

Threads gain little on 2 cores, where the compiler and Jackson already used the second.

`-Xmx4g` silently disabled the archive on a machine with 128 GiB (1.68 s against 0.94), because the default heap there has
no compressed pointers. The short commands now always use them.

Training with TLS loads signed jars, whose lambdas crashed JDK 17.0.15 while it wrote the archive. The guess that threads had
duplicated lines of the class list was wrong: without duplicates it still crashed, and without those lambdas it did not.

| Not kept | Gain in one series | Why not |
| --- | --- | --- |
| JDK 25's AOT cache | 0.08 s before the threads, 0.03 s after | A second mechanism beside JDK 17's |
| The serial collector | 0.01-0.07 s | It conflicts with a collector in `LTQ_JAVA_OPTS` |
| Higher compilation thresholds; no archive relocation; no performance counters | None | |

## The embedded engine

A program's first query loads about 5,000 classes, of which no library has more than a fifth, so no removal of one wins the second that separates it
from the command. A library cannot give its JVM an archive either. The manual therefore gives the options of JDK 25's AOT cache, and `compare.js` has them as `embedded-aot`.
Its training query is none of the templates. Without the options, the engine still ends a second later; on this busy machine, short 4 took 3.2 and 4.1 s.

Seconds to the end at 10 requests a second, on 2 cores of a busy machine: medians of three alternating runs, and single runs for short 3, 6 and 7, which shared
their cores with the simulators. Short 2, which Comunica does not end, was not run. The rows were equal, except in one run of discover 8, whose `LIMIT` has no order.

| Query | Command | Embedded, with the cache | Comunica |
| --- | --- | --- | --- |
| discover 1 | 5.09 | 4.92 | 5.28 |
| discover 2 | 5.17 | 4.80 | 5.32 |
| discover 3 | 8.98 | 8.81 | 9.30 |
| discover 4 | 5.05 | 5.00 | 5.38 |
| discover 5 | 5.02 | 4.84 | 5.20 |
| discover 6 | 5.06 | 4.85 | 5.42 |
| discover 7 | 5.00 | 4.93 | 5.31 |
| discover 8 | 1.74 | 1.43 | 1.97 |
| short 1 | 5.19 | 4.90 | 5.21 |
| short 3 | 75.88 | 75.21 | 88.75 |
| short 4 | 1.40 | 1.25 | 1.89 |
| short 5 | 4.93 | 4.62 | 6.03 |
| short 6 | 39.30 | 38.87 | 42.04 |
| short 7 | 76.43 | 75.40 | 93.30 |

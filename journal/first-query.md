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

**Not solved.** A program that embeds the engine has no class archive, and its first query ends a second later than the command's.

# The cost of each interface

The throughput benchmarks use only the Java client, so a slow path in any other interface would go unnoticed.
`benchmarks/interfaces/run SIZE SEED` sends one homepage through each of them, and then reads an ended query's results.

The simulator (`healthy`), three nodes and the client shared 8 cores under JDK 17; the machine's other 24 cores were busy.

| Size, seed | Rows | Documents read | Manifest entries |
| --- | --- | --- | --- |
| small, 9101 | 16 | 146 | 163 |
| usual, 9102 | 414 | 10,618 | 11,177 |
| large (the hub, with a budget of 80,000), 9103 | 3,427 | 79,420 | 337,204 |

Elapsed seconds. A query ran once, and the other cells are the median of three runs. The times of the command, of curl and of the
TypeScript client include the start of their process. Small and usual were measured between changes 1 and 2 below, large after both.

| Call | Interface | small | usual | large |
| --- | --- | --- | --- | --- |
| Query | Embedded, in a cold JVM | 3.9 | 4.8 | 7.7 |
| | Command | 5.7 | 6.4 | 9.0 |
| | Command with `--server` | 4.8 | 5.6 | 8.4 |
| | `/v1` | 3.2 | 4.0 | 7.3 |
| | `/sparql` | 3.2 | 4.1 | 7.6 |
| | Java client | 3.2 | 4.0 | 7.4 |
| | TypeScript client | 3.3 | 4.2 | 7.7 |
| Resume from offset 0, without a takeover | `/v1` | 0.02 | 0.03 | 0.03 |
| | Java client | 0.01 | 0.02 | 0.04 |
| | TypeScript client | 0.29 | 0.35 | 0.24 |
| | Command | 2.13 | 2.15 | 1.71 |
| Second page | `/v1` | 0.02 | 0.02 | 0.02 |
| Manifest | `/v1` | 0.03 | 0.09 | 0.44 |
| | Java client | 0.01 | 0.12 | 0.58 |
| | TypeScript client | 0.38 | 0.37 | 0.83 |
| | Command | 1.63 | 1.62 | 2.45 |

The pods' delays dominate a query, and no time grows faster than its input. The largest gap is the command's constant 1 to 2.5 s.

## The start-up of the command

`-Xlog:class+load` showed no single cause: about 500 classes each of picocli, Jackson, Logback and Netty, and over 1,000 of Jena.
Elapsed and user CPU seconds for a query of one document, as the medians of three alternating runs:

| Version | `manifest` | `query --resume` | `query` |
| --- | --- | --- | --- |
| Before | 1.26, 2.14 | 1.72, 3.26 | 1.92, 3.57 |
| 1. Only the C1 compiler | 1.15, 1.15 | 1.56, 1.64 | 1.79, 1.97 |
| 2. Also load only the named subcommand, and Jackson on another thread | 0.98, 1.07 | 1.33, 1.67 | 1.58, 2.04 |

Both changes are in. They save a fifth of the elapsed time and about half of the CPU time, so most of the gap remains. The two parts of
change 2 were not measured separately. C1 might have slowed a large embedded query, but the command's distance from the library,
which ran with both compilers, did not grow at the large size.

Rejected:

- **A class data sharing archive** (`-XX:ArchiveClassesAtExit`). One trial on the loaded machine gained more than both changes,
  from 2.8 to 2.0 s, for 35 MB and 5 s to write the archive. But the second archive crashed JDK 17.0.15 in three of three starts, in
  `SystemDictionary::load_shared_lambda_proxy_class`. Try again when the minimum JDK is newer.
- **Initializing Jena and Logback on other threads.** Not tried: the main thread uses both early, and Jena's static initializers
  depend on each other, which risks a deadlock.

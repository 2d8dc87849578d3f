# The cost of each interface

The throughput benchmarks use only the Java client, so a slow path in any other interface would go unnoticed.
`benchmarks/interfaces/run SIZE SEED` sends one homepage through each of them, and then reads an ended query's results.

The simulator (`healthy`), three nodes and the client shared 8 cores under JDK 17; the machine's other 24 cores were busy.

| Size, seed | Rows | Documents read | Manifest entries |
| --- | --- | --- | --- |
| small, 7311 | 0 | 242 | 249 |
| usual, 7312 | 491 | 10,318 | 10,864 |
| large (the hub, with a budget of 80,000), 7313 | 3,400 | 79,396 | 371,402 |

Elapsed seconds at 311ca05, which has changes 1 to 3 below but not 4 and 5. A query ran once, and the other cells are the median of
three runs. The times of the command, of curl and of the TypeScript client include the start of their process.

| Call | Interface | small | usual | large |
| --- | --- | --- | --- | --- |
| Query | Embedded, in a cold JVM | 4.3 | 4.3 | 8.1 |
| | Command | 4.8 | 5.0 | 8.9 |
| | Command with `--server` | 4.5 | 4.8 | 8.6 |
| | `/v1` | 3.5 | 3.6 | 7.6 |
| | `/sparql` | 3.5 | 3.7 | 7.8 |
| | Java client | 3.5 | 3.6 | 7.3 |
| | TypeScript client | 3.7 | 3.8 | 7.5 |
| Resume from offset 0, without a takeover | `/v1` | 0.03 | 0.03 | 0.04 |
| | Java client | 0.01 | 0.02 | 0.10 |
| | TypeScript client | 0.37 | 0.40 | 0.41 |
| | Command | 1.33 | 1.43 | 1.58 |
| Second page | `/v1` | 0.03 | 0.03 | 0.03 |
| Manifest | `/v1` | 0.03 | 0.10 | 0.73 |
| | Java client | 0.01 | 0.15 | 1.00 |
| | TypeScript client | 0.40 | 0.40 | 1.33 |
| | Command | 1.06 | 1.24 | 4.23 |

The pods' delays dominate a query, and no time grows faster than its input. The command is the slowest interface in every case.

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

### 3. A class archive

A dynamic archive (`-XX:ArchiveClassesAtExit`) went from 2.8 to 2.0 s in one trial, but the second such archive crashed JDK 17.0.15 in
three of three starts, in `SystemDictionary::load_shared_lambda_proxy_class`. A static one, which `-Xshare:dump` writes from a list of
classes, has not crashed in over 100 starts. The list comes from `ClassArchiveTraining`, so it follows the code.

Elapsed and user CPU seconds for a query of one document on 4 cores, as medians of three alternating runs. The other cores were busy.

| Version | JDK 17 | JDK 25 |
| --- | --- | --- |
| Without an archive | 2.16, 3.00 | 1.81, 2.59 |
| With the archive (kept) | 0.89, 1.29 | |
| Also initialize Jena on another thread while Netty starts | 0.89, 1.40 | 0.95, 1.58 |
| That, and the serial collector | 0.88, 1.37 | |
| That, without performance counters and Netty's JFR events | 0.87, 1.31 | |

Only the archive is worth its code. It has 55 MB and adds about 15 s to a build on the busy machine. Writing it at the first query would
delay that query by as much, and writing it in the background would leave a process behind the command. A distribution cannot contain
it, because it fits only one JDK build. The rest is about 0.2 s of picocli, 0.1 s each of Logback, Netty and Jena, and the query.

### 4 and 5. Calls to a server

With the archive, `manifest` was slower than an embedded query. Its class loading log had 0.35 s in which the JDK's HTTP client
parsed the trust store, and the process ended 0.3 s after its last class: an exiting JVM waits that long for threads in native code, here
the client's selector. Change 4 loads the trust store on another thread and interrupts the selector. Change 5 writes a manifest straight
to a pipe instead of through a string. They were measured together, as above, against a static file server:

| Version | Empty manifest | 370,000 entries |
| --- | --- | --- |
| Without an archive | 1.17, 1.35 | 4.33, 4.04 |
| With the archive | 0.99, 1.00 | 3.98, 3.54 |
| With changes 4 and 5 (kept) | 0.57, 1.01 | 2.96, 3.30 |
| Also the optimizing compiler | 0.67, 1.45 | 2.17, 3.98 |

The optimizing compiler helps only a hub's manifest and slows every other call.

## Large results

A homepage has too few rows to show what a row costs. `benchmarks/interfaces/run results 9103` reads the links of one document in
descending order, so that many are inserted near the front. Elapsed seconds, one run each on 10 cores of a busy machine:

| Interface | 20,000 rows | 200,000 rows |
| --- | --- | --- |
| Embedded, in a cold JVM | 1.42 | 1.00 |
| `/v1`; resume; last page | 0.13; 0.13; 0.04 | 1.00; 0.29; 0.04 |
| Java client | 0.22 | 1.19 |
| TypeScript client, before the change below | 0.56 | 25.75 |
| Command: `json`; `ndjson`; with `--server` | 1.76; 1.31; 3.36 | 4.34; 4.23; 4.68 |
| `/sparql`: JSON; XML; CSV; TSV | 0.53; 0.31; 0.23; 0.26 | 2.56; 1.95; 0.92; 1.17 |
| `/sparql`: Turtle; N-Triples; RDF/XML; JSON-LD | 0.39; 0.15; 0.44; 0.22 | 1.63; 0.78; 2.09; 0.94 |

The TypeScript client spliced each row into one array. It now keeps blocks until `rows` is first read: 200,000 insertions at the front take
0.6 s instead of 40 s, measured without a server. With blocks of 2,048 instead of 512 they took 2 s. A caller that reads `rows` early still
gets the one array, updated in place, and its cost.

### The command

The command took five times as long as `/v1`. The missing optimizing compiler was the first guess, and wrong: with it, 4.7 s became 4.1.
A profile and the code showed four causes:

| Cause | Change |
| --- | --- |
| Jena's JSON writer passes each character through a synchronized writer: half of the main thread's samples | `JsonTableWriter`, on Jackson. A pipe also gets the bytes without a copy into a string |
| `ndjson` built a tree for each event, and it and `table` made a system call for each row | A buffer that a timer flushes every 10 ms. Flushing at `progress` events would hold a row for 400 ms |
| With standard error on a terminal, the progress line was redrawn for each row: 10 MB. No benchmark has a terminal | At most ten redraws a second, unless the row itself goes to the terminal |
| The Java client decoded each line into a string and created a parser for it: a fifth of the samples | One parser for the response |

Elapsed seconds for 200,000 rows, in three alternating runs on 10 cores of a busy machine, where a query of one row took 1.2-1.4 s:

| Case | Before | After |
| --- | --- | --- |
| `json` | 4.72, 5.02, 4.59 | 3.43, 3.34, 3.16 |
| `ndjson` | 4.87, 4.74, 4.52 | 3.67, 3.25, 3.48 |
| `json` with the progress line | 9.70, 9.77, 9.97 | 3.24, 3.26, 3.12 |
| `json` with `--server`, from a recorded stream | 4.89, 5.39, 5.06 | 2.44, 3.05, 2.46 |
| `xml`, which still has Jena's writer | 4.82, 4.45, 4.56 | 4.48, 4.51, 4.54 |

In one run of the suite each, `/sparql` with JSON went from 2.03 to 0.80 s and the Java client from 1.13 to 0.80, beside 0.83 for `/v1`.
What remains of the command is its start-up and a cold engine under C1, with a flat profile.

[query-shapes.md](query-shapes.md) has the suite `shapes`. The suite `standard` runs `usual`, `results` and `shapes`.

## A homepage that resists forgery

The cost, for one simulated homepage of 16,426 documents, is the evaluation time that `--explain` prints. These are four alternating
runs of each query after a warm-up, on three nodes that shared a busy 32-core machine:

| Query | Evaluation, median (range) | Elapsed | Posts |
| --- | --- | --- | --- |
| `homepage.rq` | 107 ms (72-162) | 3.5-4.1 s | 50 |
| `authoritative-homepage.rq` | 229 ms (182-281) | 3.7-4.0 s | 47, without three behind redirects |

## c1a6b36 against f72c94a

Three alternating runs on JDK 25, with the seeds of [the comparison](../docs/comparison.md). The load on the other cores was higher beside c1a6b36.

| Case | f72c94a | c1a6b36 |
| --- | --- | --- |
| Small homepage, command | 4.84, 4.08, 4.22 | 3.86, 3.74, 3.76 |
| Small homepage, `/v1` | 3.11, 3.12, 3.12 | 3.11, 3.10, 3.11 |
| Hub, command with `--server` | 15.6, 14.1, 15.8 | 12.5, 12.3, 12.4 |
| Hub, `/v1` | 11.7, 10.8, 12.3 | 11.7, 11.9, 11.5 |
| Hub, Java client | 9.5, 10.0, 9.3 | 12.4, 12.2, 11.3 |
| 200,000 rows, `/v1` | 0.62, 0.68, 0.61 | 0.73, 0.65, 0.72 |
| 200,000 rows, RDF/XML | 1.30, 1.27, 1.45 | 2.25, 2.43, 2.40 |

RDF/XML was written twice, to refuse an invalid predicate before the first byte. The first pass now has one triple per predicate.
Afterwards b43f831 took 1.63, 3.39 and 2.75 s against 1.27, 1.80 and 1.97. The host was contended in its last two runs and in the last of
f72c94a, so only one pair shows the gain.
The hub's cases run in the listed order: f72c94a's cluster gets faster with each, and c1a6b36's does not. The cause is not established.

At c1a6b36, a repeated idempotency key was answered in 0.03 s. As a feed under `demand`, the hub yielded 33,599 rows instead of 3,905 from the same budget of 80,000 documents.

## A streaming RDF/XML writer

The regression remained: the check for characters decoded every row a second time, on top of Jena's graph and writer. `RdfXmlWriter` now writes each row as it is read.
Elapsed seconds for 200,000 triples through `/sparql`: the last four of nine alternating runs on JDK 25, one node each, on six cores of a busy machine.

| Version | Elapsed | Response |
| --- | --- | --- |
| f72c94a | 1.94, 2.08, 1.69, 1.76 | 13.9 MB |
| With the checks, on Jena's writer | 2.85, 2.70, 2.70, 2.72 | 13.9 MB |
| Own writer (kept) | 0.95, 1.03, 0.94, 1.00 | 19.1 MB |

The response grows because each property declares its namespace. Declaring them at the root would need a table, and parsers limit an element's attributes.

### The hub's throttle

The clients were not the cause. A node of two cores gives very large queries 10,000 units of work a second, and this hub has 116,000, which is the 11.7 s of every
interface. The window grows only with the cluster's mean fill, which one query does not raise. While the cluster has no foreground work, a node now also gets the mean
rate that its peers leave unused. Lending beside foreground work was not tried, since the first seconds of a hub burst already strain the homepages' bounds.

One series each, of two rounds of three interfaces, with seed 48212 on JDK 25. The simulator and three nodes shared 4 cores of a busy machine.

| | First query | The other five | Throttle, in the fourth |
| --- | --- | --- | --- |
| Before | 33.2 | 14.0-15.6 | 6.1 |
| After | 26.9 | 10.2-11.1 | 2.0 |

f72c94a took 120 and 51 s for its first two queries on those cores, so it gives no comparison.

## Every interface at c1a6b36

Seconds, as medians of three runs on three nodes, with the method of [the comparison](../docs/comparison.md). The feed is the small homepage with
`demand`, a parameter, `required` and, on a cluster, an idempotency key.

| Interface | Homepage, 228 documents | Feed, 19 documents | Hub, 79,598 documents | 200,000 rows of one document |
| --- | --- | --- | --- | --- |
| Embedded | 3.4 | 2.5 | 8.1 | 0.7 |
| Command | 3.8 | 3.1 | 8.2 | 2.1 |
| Command with `--server` | 3.6 | 3.0 | 12.4 | 2.0 |
| `/v1` | 3.1 | 2.4 | 11.7 | 0.7 |
| `/sparql`, JSON | 3.1 | not run | 12.2 | 1.0 |
| Java client | 3.1 | 2.4 | 12.2 | 0.7 |
| TypeScript client | 3.3 | 2.6 | 11.9 | 1.3 |

## 0.4.0 against 0.3.0

b095ab57 and df5edb0a alternated on JDK 25, at a load average of 38-73 on 32 cores. Each cell has the seconds of 0.3.0 and then those of 0.4.0. The hub ran once on 8 shared cores. The others are
medians of three runs, with all processes on 2 cores.

| Interface | Homepage, 228 documents | Feed, 19 documents | Hub, 79,598 documents | 200,000 rows of one document |
| --- | --- | --- | --- | --- |
| Embedded | 3.86, 3.75 | 2.69, 2.59 | 11.4, 8.5 | 1.76, 1.47 |
| Command | 4.32, 4.22 | 3.89, 3.90 | 8.9, 9.0 | 3.74, 3.14 |
| Command with `--server` | 3.84, 3.76 | 3.51, 3.29 | 10.3, 9.5 | 3.52, 2.60 |
| `/v1` | 3.13, 3.16 | 2.45, 2.42 | 10.6, 9.4 | 1.36, **2.14** |
| `/sparql`, JSON | 3.15, 3.18 | not run | 10.7, 9.8 | 1.62, 1.63 |
| Java client | 3.12, 3.12 | 2.45, 2.41 | 10.2, 8.8 | 1.78, 1.44 |
| TypeScript client | 3.43, 3.37 | 2.68, 2.66 | 10.8, 9.4 | 3.57, 2.68 |

For 200,000 rows, one version's runs differed by up to a factor of two. `/v1`, Turtle (1.98, 2.56) and CSV (1.29, 1.37) were slower in all three pairs, and TSV (1.06, 1.59) and XML (2.71, 2.93) in the median.
The first three were therefore repeated with both clusters running, in ten alternations against 45edbbf7. Without the first, the medians were 2.18 and 2.17 s, 1.66 and 1.69 s, and 2.27 and 2.27 s. So no regression is shown.
TSV and XML were not repeated. Nor was the hub's manifest through the Java client, which took 1.2-1.5 s against 0.8-0.9 s, although it had fewer entries and `/v1` served it sooner.

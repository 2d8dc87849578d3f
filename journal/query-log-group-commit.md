# Group commit in the query log

## Problem

The first row of a query waits for two commits, so an idle node should commit at once. Under load a node appends 350-700
records a second, and each commit costs packets, thread wake-ups and an fsync on three bookies. The budget for the log,
bookies included, is 18 ms of CPU per homepage query.

## Design

`CommitPacer` allows one commit per interval on average, with a burst of four. A commit is a run of entries, sent together;
the journal waits 1 ms so that they share an fsync. Logs take turns in chunks of 256 KiB, so a large record delays no other.

## Measurement

`LogBenchmark` runs three node processes on JDK 25 over loopback, each starting 10 logs a second of 50 records and 1 MB. The
intervals alternated, three runs each, on 8 cores of their own; the machine's other cores and its one disk were busy (load
average 27-147). CPU is that of the whole processes in seconds 20-30 of their life, so it includes the JIT compiler and the
load generator.

| Interval | CPU per query, ms | Append p50, ms | Append p99, ms |
| --- | --- | --- | --- |
| 0 | 130, 117, 124 | 12, 3.5, 3.7 | 48, 20, 25 |
| 20 ms | 88, 66, 78 | 19, 15, 16 | 41, 36, 35 |
| 40 ms (chosen) | 75, 65, 62 | 29, 26, 26 | 56, 51, 50 |

CPU per query by thread, in ms, from one run each on shared cores:

| Threads | 20 ms | 50 ms |
| --- | --- | --- |
| JIT compiler | 14.8 | 13.5 |
| Load generator | 4.4 | 3.8 |
| Journal write and fsync | 15.1 | 9.6 |
| Bookie network | 10.0 | 6.7 |
| Client network | 5.4 | 4.1 |
| Ledger storage | 4.1 | 3.7 |

**The budget is missed.** Without the compiler and the generator, the log took about 29 ms per query in the best of these runs.
A fully compiled process was not measured. The wrong guess was that 20 ms would be enough: much of the cost is per commit
rather than per byte, and the paths run only 150 times a second, so they are compiled late.

Checksums are not the cause: BookKeeper's CRC32C uses the SSE 4.2 instruction and ran at 20-24 GB/s on JDK 17 and 25.

## Urgent and deferred records

On six machines of four cores with mutual TLS, BookKeeper and the log took 7% of a node's CPU samples: 2.5% in file writes,
1% in `fdatasync`, and the rest in copies and thread wake-ups. The network there is charged per wake-up rather than per byte.

Only the first two records of a query delay its first row. They keep the interval of 40 ms; later records now join any commit
that happens anyway, or wait up to 120 ms. An idle writer also waits 100 ms instead of 10 ms before it confirms its last entry,
and the entry log is written in pieces of 512 KiB instead of 64 KiB. These three changes were not measured apart. I had first
rejected the two classes on paper, because urgent records alone cause 14-28 commits a second.

Both versions ran side by side on shared cores, three times, at 7 logs a second and node and a load average near 95. Figures
are per node and exclude the compiler, the collector and the generator.

| | Before | After |
| --- | --- | --- |
| Thread wake-ups a second | 1,279, 1,412, 1,513 | 916, 895, 949 |
| Journal writes a second | 109, 121, 121 | 84, 82, 86 |
| CPU per query, ms | 57, 41, 35 | 43, 40, 33 |
| Append p50 over all records, ms | 38, 34, 31 | 62, 68, 60 |

Wake-ups fell by a third. The gain in CPU is within the noise of that machine.

## Wake-ups at sixty nodes

There the log's threads took 9-14% of a node and 1,300 wake-ups a second, two thirds of them in the bookie. Three changes followed:

- The request is no longer urgent. With first rows it made 14 urgent records a second, which together with the deferred
  commits used up the 25 that the interval allows. First rows also no longer wait for the request's acknowledgement.
- The journal no longer waits 1 ms for more entries.
- Chunks have 500 KiB, so that a typical manifest is one entry.

Single runs of `LogBenchmark` at 7 logs a second and node, at a load average of 50. Only the log's threads are counted.

| Version | Wake-ups a second | CPU per query, ms |
| --- | --- | --- |
| Before | 2,097; 1,946 | 52; 45 |
| The request is not urgent | 1,958 | 46 |
| Also no journal wait, and larger chunks (current) | 1,825; 1,730 | 47; 42 |
| Also commits on the client's I/O thread (not kept) | 1,614 | 43 |

The journal thread's wake-ups fell from 161 to 90 a second; the gain in CPU is within the noise. Sharing the I/O thread saved no CPU.
The largest remainder is `fdatasync`, with about five wake-ups per call, and only fewer commits reduce it.

## Storage without a memory table

`SortedLedgerStorage` copies each entry into a table on the heap, which is 3.5% of a node's allocation at 400 homepages a second on 60 nodes.
`InterleavedLedgerStorage` has the same files and writes them on the bookie's I/O thread, before the journal. Both ran side by side in
`LogBenchmark` at 7 logs a second and node, on shared cores. In a third pair the sorted version printed no result.

| Storage | CPU per query, ms | Append p99, ms |
| --- | --- | --- |
| Sorted (kept) | 87; 80 | 135; 52 |
| Interleaved | 82; 76 | 217; 53 |

The gain is about 0.5% of a node's CPU, and the tail was longer in the first pair, in which tests ran on the same cores.

## Considered and not built

- Compression. The logs of 43 real homepage queries had 25 records and 0.67 MB each, already dictionary-coded and front-coded.
  Snappy saved 26% for 2-3 ms per MB, and Deflate 30% for 16-20 ms.
- Writing without the journal. It would save the largest item, but a power loss of all nodes would lose acknowledged records.

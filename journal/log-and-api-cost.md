# The cost of the log, the API and admission

## Problem
At 6.7 homepages a second, these layers took 4.9 µs per document, and 2,750 thread switches a second on a virtual machine. The aim was 2 µs and
a third of the switches, with latencies no worse. **It is missed.** The log's switches fell by 28-50%, and with three copies its CPU time by about a third. The API's CPU time
hardly changed, and rows wait about 10 ms longer under load.

## Method
CPU time and voluntary switches per thread come from `/proc`, and shares from async-profiler. Nodes, coordinators, simulator and generator shared three cores of a
32-core EPYC guest, at a load average of up to 47, on JDK 25. Counts repeat well. CPU times vary by 20% between runs, and all nodes were under four minutes old.
Nothing here ran on separate machines.

## Where the time went
One node with one copy of the log, at 48,000 documents a second:

| Threads | ms of CPU per second | Switches per second | Cause |
| --- | --- | --- | --- |
| API event loops | 86 | 248 | 36% writes to sockets, 23% JSON, 14% waking up |
| Commit thread, BookKeeper's client | 47 | 195 | 36 entries a second |
| Bookie | 59 | 287 | One `fdatasync` is five switches, because it also allocates blocks |
| Compiling queries, tokens, keys | 33 | 50 | Code that runs once per query is never optimized |
| Admission | 17 | 32 | It also woke a parser thread 22 times a second |
| The JVM's timers | 11 | 195 | Shenandoah's control thread and pacer |

**The cost is per wake-up, at 100-350 µs each, and hardly per byte.** With three copies, one commit is about 35 switches on four nodes.

A homepage logged 565 KB. Its 8,900 hashes are 285 KB, which no encoding shortens. In seven manifests of a world with 64 origins, URLs took 22.5 bytes per entry, or 26.5
with longer host names. Under `demand`, a whole log has about 110 KB.

## What was kept
| Change | By itself |
| --- | --- |
| One commit scheduler for all ledgers of a node, with a tick of 67 ms under sustained load | The log's threads: 78 to 55 ms/s and 488 to 299 switches, side by side |
| Heartbeats join other writes, or share a tick | The API's loops: 210 to 154 switches and 70 to 64 ms/s, in that run. Fewer commits explain a part |
| No polling for comparisons, and no probe of an idle pool | 20 and 28 switches, 2.5 ms/s |
| URLs are front-coded against the last one in their directory | 571, 562, 565 to 489, 497, 507 KB per homepage, with 4 origins. By calculation, 26.5 to about 12 bytes per URL with 64 |
| BookKeeper and the log reach the optimizing compiler 33 times sooner | 80, 80, 76 to 57, 63, 66 ms/s, for 1-7 s more compilation in the first 100 s |
| A token is parsed and verified in one task | 16 to 11 switches at 5 queries a second; no measurable CPU time |
| A relayed stream is checked at its deadline, not every 100 ms | Not measured |

All but the compiler option, in three alternations. Figures are per node, as ms/s and switches per second:

| Setup | Threads | Before | After |
| --- | --- | --- | --- |
| One node, `query`, 5 a second | Log | 79, 85, 75; 568, 537, 523 | 58, 68, 73; 303, 300, 317 |
| | API | 76, 79, 72; 315, 277, 292 | 75, 77, 83; 195, 198, 238 |
| Three nodes and copies, `demand` with 15 follows, 20 a second | Log | 120, 117, 102; 786, 812, 583 | 80, 80, 76; 400, 410, 421 |
| | API | 180, 182, 170; 316, 337, 220 | 184, 187, 164; 302, 264, 214 |

The single node was still cold and refused 20, 34 and 35 of 162 queries before, and 42, 48 and 0 after, so its rates differ. The cause of that spread was not established.
Its runs with the changes also had the longer control interval below.

## The price in latency
Paired by query, the single node's first result came 12, 6 and 5 ms later at the median, and 90% of the rows 37, 14 and -1 ms later. Acceptance came 21 ms later.
The three nodes saturated their cores, and their differences for the rows were -306, 424 and 1,074 ms, which decides nothing.

To see the commit's own share, one node changed its mode every 4 s. The figure is the mean time from a row's evaluation until it is durable, in three intervals of 40 s:

| Mode | ms |
| --- | --- |
| A commit every 40 ms | 25, 26, 24 |
| Every 67 ms, 8 ms after the queries' own tick | 34, 37, 36 |
| That, and queries append four times as often | 33, 38, 34 |
| That, and queries append after every slice | 34, 35, 34 |
| The same, 13 ms after the tick | 37, 38, 38 |

The offset is therefore 4 ms, which was not measured in this way. The records that a first result waits for skip the tick, and a query that runs alone stays within the burst allowance.
The wrong guess was that this would make first results earlier: most are previews, which need no commit of their own.

The tick is kept because threads on the virtual machines wait for a core twice as long as they run. Whether it pays there is open. Without the sustained limit in `CommitScheduler`,
rows wait as before, and the log had 432 switches and 72 ms/s against 295 and 51.

## What was not kept
| Attempt | Result |
| --- | --- |
| An unaligned interval of 80 ms | 501 to 266 switches, but rows 27 ms later |
| Early compilation also for Vert.x, Netty, Jackson, Jena and the server | The API 10-14% cheaper, for 16 s more compilation, which a cold node cannot spare |
| Those packages, without Jackson, stopped at the first compiler tier | A third slower than with early optimization |
| `ShenandoahControlIntervalMin` and `Max` of 40 ms | 92 to 24 switches and 1.7 ms/s. Cycles would start later, and the tests with small heaps were not run with it |
| A dictionary of path segments for URLs | 11.3 bytes per URL in a model, against 10.9 for directories; both together 7.8, and Deflate 7.4 |

Not built:
- Aligning the ticks of all nodes, so that a bookie's three writers share one sync. It needs the wall clock, which the log must not read.
- Writing zeros ahead of the journal, so that a sync allocates no blocks. By estimate it saves two of five switches, and the extra writes cost the CPU time that it saves.

## What remains
Under `demand`, compiling takes 5 ms per query on a young node, 60% of it for the guards, and depends on the viewer only through one IRI. An idempotency key costs three
syncs, two HTTP/2 calls, and timeouts that wake another thread: about 120 switches a second. Rows become objects before they become JSON, which is a quarter of the API's loops.

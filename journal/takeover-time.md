# The time that a takeover adds

## Problem

A killed or paused node may add 5 s at p99 to the running queries. With 60 nodes, 1.7% of them are resumed elsewhere, so the p99
is about the median of those. **The slowest resumed queries still miss the target.**

## Phases

Six node processes on one busy machine (load average 43) served 8 full-size homepages a second, at b6aaae6. One node was paused
for 10 s and another killed later. Times are as the clients saw them, in seconds, from one run.

| Phase | SIGKILL, 11 queries | SIGSTOP, 16 queries |
| --- | --- | --- |
| The client notices | 0.45 | 1.5-2.0 |
| Removal, fence, read, copy and claim | 0.3-0.45 | 0.4-0.9; 5.2 for three queries |
| The second traversal | 6.2-10.6 | 5.9-10.6 |

The three outliers took two attempts, the first of which ran into the response timeout of 5 s. Their streams had been cut as
forwarded ones are, so the client blamed the forwarding node and could pick the paused one next. The first attempt of a resume
now waits only for the silence timeout, which fell from 2 s to 1.5 s.

The paused bookie stalled nobody: the 66 queries submitted in the next 9 s were accepted within 242 ms of the successful request,
and the 61 after the kill within 163 ms.

One run after those changes, at 6 queries a second and a load average of 100, had only five resumed queries. The slowest
lost 7.4 s after either signal, against 15.6 s (paused) and 6.9 s (killed) before. The killed node was removed after 1.2 s instead
of 0.5 s; the lease had grown to 800 ms meanwhile.

## Takeovers that should not happen

In an overloaded run of 60 nodes, slow nodes were removed and rejoined hundreds of times, and 343 ledgers were fenced. Each
takeover traverses again, which adds to the overload. Four things fed that loop; their remedies were not measured at that scale.

| Cause | Remedy |
| --- | --- |
| A removal cut the forwarded streams that still flowed. Their resumes fenced all queries of the node | A removal ends only a call that has no response yet |
| A node abandoned its queries after 2 s without lease and peers | 5 s, which a real partition now costs too |
| A waiting resume asked the coordinators every 50 ms, with two syncs | One sync, and an interval of a quarter of the wait |
| Clients retried every 250 ms | A quarter of the outage, up to 2 s, plus jitter |

## Shortening the second traversal

`TakeoverBenchmark` (commit 81a06ae) runs each homepage on several engines at once, against simulated pods, and resumes it on
some of them one second after a random age. It leaves out the failover of pods. Each row has about 60 resumed queries, on reserved
cores while the other cores were busy. Rows of different experiments are not comparable.

| Experiment | What is logged besides | Added time, s: median, p90, maximum | Log, KB |
| --- | --- | --- | --- |
| 1 | Nothing | 4.1, 6.0, 7.0 | 638 |
| 1 | Pins of documents open for 1-2 s, and of their suppliers | 4.0, 7.1, 9.8 | 902 |
| 1 | The same from 0.5-1 s | 3.8, 5.5, 6.8 | 1,224 |
| 1 | The same from 0.25-0.5 s | 2.6, 3.9, 4.6 | 1,313 |
| 2, two seeds | Nothing (current) | 3.5, 6.1, 6.3; 3.0, 5.7, 6.6 | 624; 657 |
| 2, the same queries | URLs of slow requests, sent at once, and timeouts, not repeated | 3.5, 5.8, 6.3; 2.9, 5.3, 6.5 | 653; 689 |

The guess was that the timeouts, being few and known, could be skipped for little. It was wrong. In traces of the slowest resumed
queries the last response was always a timeout, and nearly always of a request that had no hint. The set of failing pods changes,
so among 9,000 documents that are fetched again some are in a pod that has failed since. Only not fetching them again helps.

Pinning most documents does that, but doubles a log that already takes a tenth of a node. Neither variant was kept; the second is
commit 81a06ae, and the first was not committed.

## Replay by the owners

The owners have seen every result, so they can answer the successor without a request or a log byte.

| Where an owner keeps its results | Outcome |
| --- | --- |
| As objects, with the session | Rejected on paper: about 90 MB more of small survivors in each young collection at 400 homepages a second |
| As a copy of the encoded frames, off the heap, decoded only after a lost connection | Chosen |

The copy costs 79-94 ns per document and 133 MB of direct memory, in a loop over `FrameHistory` that imitates 59 connections at that
rate (five repetitions, other load on the machine). That is 0.3% of a document's CPU time. By calculation, the query's hash and one
repeated content type per tick add 0.1% to the peer bytes.

Eight node processes on ten cores served 12 homepages a second of about 730 documents. Each run paused two nodes for 9 s and killed two
others, 30 s apart. Other work shared those cores, so these are single runs for diagnosis. Added time is the end minus 1.03 times the floor, in
seconds, as median / p90; a run has 9 to 20 resumed queries per kind of fault.

| Variant | Seed | Load average | Kill, resumed | Kill, others | Pause, resumed | Pause, others |
| --- | --- | --- | --- | --- | --- | --- |
| No replay (0fb022c) | 1 | 25-35 | 5.5 / 8.1 | 1.9 / 4.3 | 4.6 / 6.5 | 1.8 / 4.0 |
| | 2 | 15-21 | 4.2 / 6.6 | 2.2 / 4.0 | 5.8 / 7.8 | 1.9 / 3.6 |
| Finished results | 1 | 28-45 | 4.9 / 7.6 | 1.7 / 4.6 | 4.0 / 6.5 | 1.6 / 4.0 |
| Open requests continue too (current) | 1 | 65-70 | 3.7 / 4.9 | 2.0 / 4.3 | 3.6 / 5.4 | 1.8 / 4.0 |
| | 2 | 52-71 | 3.9 / 5.8 | 2.3 / 4.1 | 6.5 / 7.8 | 3.5 / 6.5 |

The last two records verified; the others were not checked. The last run's queries took 1.49 times their floor even before its first pause, probably for lack of
CPU, so its pauses show no gain and prove no loss.

The wrong guess was that finished results would suffice. Many resumed queries still ended 8 s after the fault. That fits the 5 s until
the lost node's pods have all permits again, plus a timeout behind such a pod that was under way at the crash and started again. With the session
kept open, most end 5 to 6 s after the fault: the 2 s until the first permits, plus one timeout at the lost node's own pods.

An owner retains nothing while it has no lease. It may then be the node that is cut off, and would replay timeouts that no pod caused.

### Decoding after a hub query

The history was first decoded on the lost connection's event loop. To measure that, one owner with a heap of 8 GiB and two peers answered
300,000 requests of one query with bodies of 200 bytes, and then lost that executor. A task ran on its loop every millisecond. Each run had a
new JVM, as cold as this code is in a node; other load ran on the machine.

| Decoding | Longest gap between two tasks, ms |
| --- | --- |
| On the event loop, six runs | 487-1,025 |
| On another thread, three runs | 78-133, equal to the time in garbage collection |

Peers take a silence of 500 ms for a stall, so decoding now has its own pool. The parsers' pool was rejected, because resumed queries
fill it at the same moment. All 300,000 results were replayed in every run. A query that resumes before the decoding has ended fetches
again, as it would without replay.

## Not built

- Keeping the elapsed part of the deadline. A resumed query would end sooner only by skipping documents.
- Detecting a pause sooner. The lost node's pods get their first permits after 2 s whenever it is detected.
- Attaching to a live executor without a takeover needed no change: a resume is forwarded to the log's writer while that is a member.

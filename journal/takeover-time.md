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

## Not built

Owners could keep the triple blocks that they sent to a query until it ends, and serve them to its successor. That costs memory
instead of log bytes, and would leave only the lost node's share of the documents to fetch.

# Cold start

## Problem
Four fresh nodes offered 10 homepages a second gave a first result at 8.5 times the floor at p99, and three nodes at 7 a second 11-21 times. The first queries
load and interpret the whole path of a document, and every query waits for every owner.

## The first design
From abf7f9c on, a node ran queries through the fetchers and engine of two private nodes for 8 s before it joined. It then starts with a small
[admission window](admission-window.md). The last two sections have the present design.

Eight seconds do not finish the compiler's work. On three virtual machines offered 15 homepages a second from the first moment, the first ten seconds refused 60% and had
p99 ratios of 3.25 for the first result and 2.74 for the rows. The next twenty refused 28%, at 1.79 and 1.92. On 60 machines the compiler still used 0.12 cores per node after 100 s.

## A longer warm-up does not help
Six machines were offered 40 homepages a second from the first moment, above their warm capacity of about 30. One run each:

| Warm-up | Documents that it read | Accepted in the first minute | Compiler in the first 80 s, cores |
| --- | --- | --- | --- |
| 8 s | 35,000 | about 12 a second at first, and 25 after a minute | not measured |
| 35 s | 600,000-1,260,000 | 21 a second | 0.23-0.34 |
| 25 s, with speculative compilation turned off (`-XX:PerMethodTrapLimit=0`) | 230,000-660,000 | 19 a second | 0.24-0.40 |

In all three, the first seconds had p99 ratios of 3-4 for the first result. The guess was that real queries invalidate the warm-up's code. But the last run had only 172 deoptimizations
in 20,000 compilations: the compiler works on code that the warm-up never reaches, such as the API and the log, or has not reached yet. A warm-up that helps would have to be a real query through a real cluster.

## Handshakes between cold nodes
[The independent check](independent-check.md#at-6a3b17e-on-separate-machines) found cold nodes that stopped responding. Each concurrent call to a registrar opened a TLS connection, up to 4,096 per peer,
so a slow peer got ever more handshakes. Those calls now queue for a pool of their own. Four cold nodes on six cores were offered queries with keys and proofs for 40 s, twice per version.
The versions ran side by side and then swapped cores.

| Version | Successful calls | Calls that ended in silence |
| --- | --- | --- |
| 6a3b17e | 3,156 and 2,949 | 4,668 and 4,773 |
| A pool of 32 | 9,684 and 9,457 | 28 and 27 |

## One connection per peer
Forwarded streams still took a connection each. Now all calls to a peer share one HTTP/2 connection on BoringSSL, which the import of keys opens before readiness. A timeout resets
only its stream, and only an unanswered ping closes the connection. The forward port's limits count and evict streams.

The same check, about 300 calls a second on JDK 17, once per row. The machine was busy.

| Version | Sockets of the forward ports | Successful | `busy` | 503 | Silence |
| --- | --- | --- | --- | --- | --- |
| Two pools (72c6b3f); other nodes started on its cores in the last seconds | 1,232 | 5,194 | 0 | 2,791 | 403 |
| One connection | 24 | 10,837 | 0 | 738 | 225 |
| Also the new warm-up and thresholds, and the API's event loops as a queue of admission | not counted | 12,194 | 24 | 89 | 0 |
| **Chosen** (4816cc6): without that queue | not counted | 12,061 | 0 | 87 | 0 |

**Promise 5 is still not kept there:** the median call waits 0.4-2.7 s for its response to begin during the first 20 s. The API's event loops are the bottleneck, and a call passes them several times.
Admission counts documents, of which these queries have few, and does not watch those loops. With them as a queue, `HotPodTest` had 34-40% refusals at 1,000 queries a second, and none without, so that was taken back.
A refusal cannot precede the registrars, because a repeated key must not get `busy`.

Vert.x's unpooled connections had three surprises. They ignore the option for the connection window, so streams that were not read stalled the others. Creating a request takes two locks in the
opposite order to a response handler that creates one, which deadlocked one of the first three warm-ups. And by its source, a stream that is reset before its headers keeps its slot.

## A warm-up with real calls
Three nodes with two cores each, on JDK 25 and a busy machine, were offered 8 homepages a second from the first moment. Warm, they accept all, with worst ratios of 1.3-1.5 for the first result and
1.4-2.0 for the rows, so this setup cannot show that the bounds hold. The first queries waited for three things:

- **Code that had never run.** Half of the excess of late first results lay before the seed's request. After the new warm-up, the first 30 s load only about 160 classes.
- **The optimizing compiler.** It used 28 CPU seconds per node in the first 50 s, as much as the event loops.
- **First-touch page faults.** Touching a heap of 5 GiB took 14 CPU seconds on this virtual machine. The threads that allocate pay them.

The private nodes now have the real node's `EngineLayer` and `ApiLayer`, and get calls with tokens, proofs and keys under `query` and `demand`. They have no ZooKeeper or BookKeeper: a join takes 5 s,
and the log's threads cost hardly more cold than warm. So the node still writes one byte to the real log, which opens its connections. One run per row:

| Version | Worst ratio in the first 3 s: first result, rows | The same until 20 s | Accepted in seconds 10-20, 20-30 | Optimizing compiler in the first 30 s, CPU s |
| --- | --- | --- | --- | --- |
| 72c6b3f, 8 s, beside a build at low priority | 2.61, 1.99 | 2.67, 2.07 | 23%, 46% | 21 |
| Real calls, 20 s | 1.76, 1.68 | 2.33, 1.93 | 35%, 73% | 22 |
| With no speculative compilation | 1.54, 1.40 | 2.49, 2.28 | 42%, 63% | 24 |
| With the compiler at nice 19 | 1.41, 1.42 | 4.77, 2.53 | 51%, 74% | 22 |
| With eightfold thresholds for the compiler | 2.85, 1.61 | 2.85, 1.91 | 78%, 100% | 15 |
| Those and `-XX:+AlwaysPreTouch` | 1.24, 1.34 | 2.78, 2.18 | 38%, 84% | 17 |
| Those thresholds; clients that start gradually | 1.57, 1.68 | 2.18, 2.29 | 48%, 44% | 14 |
| The same for 45 s | 1.62, 1.61 | 2.72, 2.55 | 79%, 100% | 11 |
| **Chosen:** 20 s, with cacheable shared pods | 1.63, 1.55 | 2.37, 2.20 | 51%, 92% | 16 |
| The same again | 1.36, 1.93 | 4.18, 2.48 | 95%, not run | not run |

**Capacity comes sooner, but the first 20 s miss the bounds.** The window grows by 10% a second while the compiler and the queries together use 75-90% of the cores.
Pre-touching cut the system time under load from 0.4-0.6 to 0.2 cores, but took 13 s and commits the whole heap, so it is left to the operator. JDK 25's ahead-of-time cache was not tried,
and the thresholds' effect on a warm node was not measured.

The warm-up's own rate was easy to lose. With shared pods that could not be cached, the pod limit held it to 22,000-57,000 documents, against 61,000-87,000.

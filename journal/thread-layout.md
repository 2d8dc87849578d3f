# Threads of a node

## Problem
A node ran queries, pod connections and peer connections on the same four event loops. On 60 machines at 250 homepages a second,
those loops woke 6,000 times a second and waited in the kernel's run queue for about as long as they ran, although a core was idle.

## Options
Four groups of 13 or 14 nodes ran side by side in one warm cluster (b6aaae6), so they saw the same load. Figures are the
process's CPU use in cores, in two intervals of 20 s. In the second, a loop without tasks slept until the next multiple of 5 ms
instead of waiting for its sockets.

| Layout | Waiting for sockets | Polling every 5 ms | Wake-ups of the loops per second |
| --- | --- | --- | --- |
| 4 shared loops | 1.65 | 1.66 | 6,100 and 3,700 |
| 3 shared loops | 1.64 | 1.61 | 5,200 and 3,300 |
| 2 network loops and 2 query loops | 1.45 | 1.33 | 5,000 and 2,600 |
| 4 shared loops with ZGC | 1.75 | 1.79 | 5,400 and 4,100 |

Separate loops save 12% alone. The likely causes are larger batches on fewer network loops, and less code and data competing
for each core's cache. An earlier run had suggested a gain from three shared loops; this one shows none.

Once owners also parsed, the network side took 1.1 cores at 400 a second and two loops would have saturated on slow machines.
It now has three. That step was not measured alone.

## Further attempts
These ran on 24 machines, with the load per node of 300 or 400 homepages a second on 60. Each figure is one or two intervals of 20 s,
and the p99 of such intervals varies by about 0.3 without any change.

| Change | Result | Kept |
| --- | --- | --- |
| Flush to pods and peers every 20 ms instead of 10 | 0.2 more idle cores, the same latency | Yes |
| Flush to 59 peers every 20, 30 or 40 ms, on 60 machines | 0.81, 0.83-0.91 and 0.92 idle cores | 30 ms |
| No batching of a query's responses, against 20 ms | 2.16 cores against 1.94-2.02 | No |
| 40 ms for that batch | 1.95 cores against 2.06 before and 1.86 after: no evidence | Yes |
| Limiting wake-ups to one per 2 or 4 ms | 1.74 and 1.71 cores against 1.73 | No; b8b82c7 to 39b8ec5 |
| All nodes flushing in the same phase, on 60 machines | 0.04 more idle cores at most | No |
| Pinning the loops to cores, on 60 machines | A fifth less time in the run queue, 3% more CPU time | No |
| A lower priority for query loops, three alternations | 90% of rows at p99: 2.02, 2.78, 2.31 against 2.16, 2.09, 2.62 | No |
| CUBIC instead of BBR, with huge pages for native memory | No difference in CPU time | No product change |
| An owner accepts background requests last, for a bounded time per tick; three alternations | First result at p99: 2.90, 1.69, 1.79 against 2.69, 2.32, 1.79. 90% of rows: 3.03, 1.70, 1.65 against 2.30, 2.03, 1.76. A slow path disturbed the first pair | Yes, on weak evidence |

## The collector
A log of every wait over 100 ms showed two causes: three or four persistently slow machines, and young collections.

| Collector, six nodes each in one run | Cores | Pauses |
| --- | --- | --- |
| G1 | 1.48-1.54 | 120 ms every 22 s |
| G1 that promotes at once | 1.60-1.81 | Filled the old generation |
| ZGC with huge pages | 1.73-1.79 | None |
| Generational Shenandoah | 1.87-1.88 | None |

At the higher load, G1's pauses of 150 ms came near its default target of 200 ms, so it shrank the young generation and paused every
6 s. A target of 500 ms lowered its threads' CPU use from 0.08 to 0.03 cores. ZGC on all nodes did not lower the tail at that load
(first result 2.2-2.6 at p99): its cost in CPU time saturated the slowest machine.

## Two network loops again
Side by side on 60 machines, nodes with two network loops used 1.95 cores and those with three 2.06. But in a run with much stolen time, the node with the longest
queues was nearly always one with two: a loop cannot use more than what the host leaves of one core. Three stay.

## Peer loops
With admission forced open on 60 machines, the three network loops ran for 1.3 s per second and waited for a core for 1.5 s. So they were saturated, although half a core was idle and the query loops
had little to do. Every message from a peer waited behind a batch of pod responses. Five layouts then ran side by side, twelve nodes each, at about 390 homepages a second.

| Loops | Process, cores | Documents executed and owned, thousands per second | Delay of peer messages, mean / p99 ms | Of query loops |
| --- | --- | --- | --- | --- |
| 3 network, 2 query | 1.87 | 53, 60 | 11.8 / 86 | 1.8 / 17 |
| 5 network, 2 query | 1.96 | 54, 53 | 11.2 / 78 | 4.5 / 40 |
| **3 network, 2 peer, 2 query** | 1.93 | 55, 58 | 4.3 / 32 | 3.4 / 34 |
| 3 network, and peers on 3 query loops | 1.91 | 57, 57 | 5.8 / 38 | 2.3 / 19 |
| 4 network, each pinned to a core; 2 query | 2.00 | 57, 59 | 7.2 / 53 | 2.8 / 30 |

The fourth row is as good as the third, but one query's long step would then delay other nodes' queries. Pinning needs native code. In a second run, one peer loop had 10.7 / 87 ms against 5.9-7.4 / 38-54 for two.

## Background requests wait for a punctual tick
A late tick used to give background requests a fifth of its time. They are now accepted only until 10 ms after the tick was due, and for at least a twentieth of the time. In the first run above,
that took the network loops' delay from 6.4 / 62 ms before and 4.5 / 39 after to 3.6 / 33 between. A limit of 5 ms gave 2.8 / 28 but longer backlogs and refusals; a simulator stalled in that interval too.
No effect on the queries' p99 could be told from the noise.

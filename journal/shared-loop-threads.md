# Shared threads for busy loops

## Problem
[A third of the network loops' time](owner-path.md#what-stands-in-the-way) did not depend on the number of documents. A node of four cores has three network loops and two peer loops. Each woke 100-500 times a second for a millisecond or two of work,
on whichever core was free, and then had to load its code and the other loops' batches again. On 60 machines those five threads ran for 1.05 cores and waited for a core for 2.0.

One paced loop of each kind [cost a sixth less](data-plane.md#each-change-by-itself), but it cannot use more than one core, and [slow machines need more](thread-layout.md#two-network-loops-again).

## Design
The loops stay, with their pods and connections, but a paced loop no longer has a thread to itself. It lends its thread to a `LoopScheduler`, in which one thread runs the loops that are due, one after another. A further thread is woken only if, by the
running steps' mean durations, a loop would start over 5 ms late. So a saturated node has a thread per loop, as before. An idle loop blocks on its sockets on its own thread, as before.

- A task that another kind of thread marks as urgent wakes a thread at once. One from a loop of the same scheduler waits for the end of that step.
- A standby thread wakes every 10 ms. If the host stops the running thread's core, it takes over the other loops.
- Peer loops poll every 2.5 ms instead of 2, so that every second poll shares the network loops' wake-up.

The threads of both kinds are now named `ltq-io`, and their CPU time can be divided only by a profile. The embedded engine's loops also run queries, and do not share threads. The simulation has loops of its own, so it does not cover this; `LoopSchedulerTest` does.

Netty's `ManualIoEventLoop` could have run several loops on one thread, but it fixes that thread for good. `PacedEventLoop` instead overrides `inEventLoop`.

## Method
The machine was saturated by other work, and its host stole up to 45% of its time, so that a document took 1.3-2 times as long as on a quiet day. Separate runs could not be compared. A temporary patch therefore **switched between the designs within the
same processes**, every 0.7-2.4 s, for 100-150 s after 70-85 s of warm-up. Each figure sums 19-45 intervals of all nodes. Admission and shard balancing were off. Nodes were sized for four cores, with JDK 25, direct origins and TLS between them.

The query loops are a control: they differed by up to 9% between the rows of a run, except for 19% in E. *Lateness* is the time from when a step was due until it began, including the wait for a core.

## Results
| Run | Threads; tolerated lateness; peer poll, ms | Network and peer loops, µs per document | Their wait for a core, µs | Switches per node and second | Mean lateness, ms: network / peer |
| --- | --- | --- | --- | --- | --- |
| A: two nodes, 42,000 documents a second each | Own; none; 2 | 20.0 | 11.1 | 1,365 | 0.6 / 0.3 |
| | **Shared; 5; 2.5** | **18.6** | 9.0 | 740 | 2.4 / 1.5 |
| | Shared; 7.5; 2.5 | 18.0 | 7.0 | 657 | 3.1 / 2.1 |
| | Shared; 5; 5 | 18.2 | 6.0 | 652 | 2.4 / 1.5 |
| B: two nodes, 32,000, ticks fixed at 5 ms | Own; none; 2 | 29.9 | 16.4 | 1,768 | 0.5 / 0.3 |
| | **Shared; 5; 2.5** | **26.1** | 8.2 | 845 | 2.3 / 1.6 |
| | Shared; 5; 5 | 26.1 | 7.9 | 829 | 2.3 / 2.3 |
| C: one node, 30,000, ticks fixed at 5 ms | Own; none; 2 | 23.9 | 12.5 | 1,123 | 0.7 / 0.5 |
| | Shared; 2.5; 2.5 | 22.7 | 12.1 | 794 | 1.5 / 0.8 |
| | **Shared; 5; 2.5** | **21.6** | 8.6 | 679 | 1.8 / 1.1 |
| | Shared; 5; 5 | 20.9 | 8.4 | 646 | 1.7 / 3.0 |
| | Shared; 10; 5 | 21.2 | 7.3 | 587 | 2.2 / 3.7 |
| D: one node, 45,000, ticks fixed at 5 ms | Own; none; 2 | 20.0 | 21.4 | 1,481 | |
| | Shared; 2.5; 2.5 | 19.5 | 20.7 | 1,229 | |
| | Shared; 5; 5 | 18.3 | 17.2 | 1,116 | |
| | The same with ticks of 10 ms | 17.8 | 16.4 | 928 | |
| E: two nodes, 56,000, ticks fixed at 5 ms, a third of the time stolen | Own; none; 2 | 21.2 | 34.1 | 1,125 | |
| | Shared; 2.5; 2.5 | 22.0 | 37.8 | 923 | |
| | Shared; 5; 5 | 21.2 | 39.9 | 745 | |
| F: two nodes, 16,000, on four saturated cores | Own; none; 2 | 25.5 | 111 | 962 | 3.4 / 1.1 |
| | **Shared; 5; 2.5** | **23.7** | 93 | 874 | 4.0 / 2.1 |
| | Shared; 2.5; 2.5 | 23.8 | 102 | 900 | 3.6 / 1.6 |

**The kept setting saves 7-13% of these loops' CPU time while they have time to spare, and nothing in E,** where they were running or waiting for three of their five threads' time. It saves 40-50% of their switches in A to C, and 9% in F. A fixed tick of 5 ms overstates the gain, so A is the estimate:
about 1 µs of a quiet node's 14. The aim was 3 µs.

A step begins 1-2 ms later. Most of that is a constant offset of a periodic poll, which does not lengthen the wait for it. In A, 1.7% of the network loops' steps were over 10 ms late, against 0.4%. The intervals were too short to attribute queries' latencies to them.
More tolerance, or a poll of 5 ms, saves another 2-3%. Neither was taken, because [the first result pays for each millisecond of a hop](mesh.md#options-for-960-cores).

**Admission sees the lateness of peer loops as a queue.** In F the delay of `peers` rose from 1.9 to 3.0 ms, where the window shrinks from 8-12 ms. The probes of the network loops wake a thread, and did not change. The effect on the rate that a saturated cluster admits
was not measured. Running peer loops first would hide that lateness, but their flush would then precede the last network loop's results, which would wait for the next one.

## Smaller changes
These are samples per 100 samples of parsing and hashing, in profiles of runs B and E before the change and A after it. All of the loops' samples were 600-680.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| The requests that a reset or a PING confirms are prefetched, like those that a response confirms | 17.6, 17.0 | 14.4 | Yes; about 0.05 µs |
| The RST_STREAM frames of one tick share a buffer | 2.6, 6.7 | 3.0 | No |

## What failed
- **Two builds side by side** on four cores saturated them. The balancer then moved three quarters of the shards to one node, and computing former owners and permits for moved shards took 19% of its network loops.
- The first scheduler woke a second thread only once a loop was already late. On paper, a peer loop would then wait for the standby whenever the network loops' steps are long, so it predicts their ends.

## What stands in the way
| Share of the network and peer loops in E | % |
| --- | --- |
| Parsing | 11 |
| Prefetching | 11 |
| The kernel's part of reading sockets and writing to pods | 9 |
| SHA-256 | 6 |
| Over 120 other methods, none above 1.2 | Most of the rest |

Flat records were again not built. They could remove part of the prefetching, which is 1.5 µs in all, and [an attempt](owner-cost.md#request-state-in-flat-arrays) gained nothing. Nor were URLs located only once (0.45 µs at most), or tokens sent less often: encoding all of a request's head is 2% of these loops.

# Admission

## Problem

A homepage costs nothing when it is accepted. Its 9,000 documents arrive over the next two seconds, and most are fetched
on other nodes. A threshold on measured CPU therefore accepts a whole burst. A limit on running queries cannot serve both
7 homepages and 1,000 one-document queries a second on a node. Poisson arrivals at 75% of capacity may get at most 0.1%
`busy`, and under overload the accepted queries must not slow down.

## Design

`AdmissionPolicy` is a leaky bucket of predicted documents.

- A query is charged the mean size of earlier queries with the same template (its text without IRIs, strings and
  numbers). The charge is corrected every 100 ms and at the end.
- The bucket drains at 90% of capacity, which is the measured document rate over the measured utilization. The ratio
  needs no cost constant, and its fixed point is the target utilization.
- Utilization is the largest of process CPU without JIT compilation, machine CPU up to twice that, the share of probe
  tasks that wait for an event loop (for nodes that share cores), and the peers' mean (for the owners' work).
- CPU time that a query's documents do not explain is charged too; see [independent-check.md](independent-check.md).
- Event loop lag and the memory of running queries are separate limits.

## Options tried

These figures come from `SimulatedCluster` in the tests: 6 nodes of 4 cores, 50 µs a document, 600 s, one seed. The model
puts all of a query's cost on its own node, so it overstates imbalance. "Delay" is the wait for CPU after a query's last
response.

Bucket size, with a peer tried only after a refusal:

| seconds of capacity | busy at 75% | the same at 100 µs | p99 delay at 10x | others' busy beside a greedy user |
| --- | --- | --- | --- | --- |
| 1 | 0.01% | 0.42% | 2.7 s | 3.71% |
| 1.5 | 0.00% | 0.12% | 3.0 s | 0.67% |
| **2.25** | 0.00% | 0.00% | 4.1 s | 0.00% |
| 4 | 0.00% | 0.00% | 8.5 s | 0.00% |

When to use a peer:

| | busy at 75% | busy at 85% | p99 delay at 75% |
| --- | --- | --- | --- |
| never | 0.20% | 1.79% | 3.2 s |
| after a refusal | 0.00% | 0.10% | 3.1 s |
| **from a quarter-full bucket on, if the peer's is at most half as full** | 0.00% | 0.00% | 1.5 s |
| the same from an eighth on | 0.00% | 0.00% | 1.2 s |

A forwarded stream depends on two nodes, so the last 0.3 s did not justify forwarding at low load.

A user with over a quarter of the running work may fill two thirds of the bucket. With one user offering 10x and the others
0.4x on 3 nodes, the others got 99.9% `busy` without this rule and 0.00% with it, and the greedy user got the remaining 0.51x.

## What failed

**A constant bucket.** The 600 s averages looked right, but three real nodes offered about 15x had a median of 3.8 times the
floor for 90% of the rows (one run, on a machine with other load). The onset fills the bucket, and 10% of spare capacity
takes over 20 s to clear that queue. A 30 s simulation reproduced it.

| remedy | median delay in the first 30 s at 10x | accepted at 10x | busy at 75% | busy at 85% |
| --- | --- | --- | --- | --- |
| none | 2.2 s | 0.90x | 0.00% | 0.00% |
| drain slower above the target utilization, gain 2 | 1.3 s | 0.87x | 0.00% | 1.00% |
| the same, gain 5 | 1.3 s | 0.80x | 0.20% | 5.59% |
| **shrink the bucket as the refusal rate rises** | 0.2 s | 0.90x | 0.00% | 0.00% |

Utilization follows admission by about 1.5 s, so feedback on it comes too late. The refusal rate shows overload at once.

**Process CPU alone, and a lag limit of 300 ms.** Six 4-core machines offered 40 homepages a second ran at 90-95% CPU, of
which the process was 60%; the rest was the kernel, a network tunnel and steal time. The first row took 1.6 times its floor at
the median. Machine CPU now counts, the bucket shrinks as lag approaches 25 ms, and sustained overload lowers the target from
0.9 to 0.79. In the simulation that takes the 0.2 s above to 0.0 s, at 0.79x accepted and with no `busy` at 85%. Its effect on
those machines is not measured here.

**A fixed charge of 200 documents for a new template.** Three cold nodes, offered 70 homepages a second for 4 s, accepted
the burst before any query had fanned out. The truncated queries then lowered the estimate. Now two instances per core of a new
template start, and the others wait up to 4 s until one has ended, fanned out or stayed small for 2 s. Truncated queries do not
lower an estimate. Time in which the CPU is saturated also extends deadlines (`OverloadCompensator`), which alone was not
enough. One run each, on a heavily oversubscribed machine:

| | accepted | coverage | median end |
| --- | --- | --- | --- |
| extended deadlines | 262 of 273 | 19% | 33 s |
| and all the changes of these two paragraphs | 38 of 268 | 100% | 17 s |

**Delaying the requests of large queries to bound memory.** A fetcher wrapper with a shared document budget was written
for fifty simultaneous hub queries, and removed: a hub takes its memory on one response, before any further request. The
engine limits how many queries expand a large document at a time instead.

## Measured

Three nodes pinned to two cores each (the machine's other cores were busy), offered 70 homepages a second for 22 s after a 33 s
warm-up, one run. They accepted 6.2 a second at a utilization of 0.76 to 0.83, with 99.997% coverage. `busy` took 14 ms at the
median and 76 ms at p99, with the load generator on the busy cores.

| ratio to the floor | median | p99 |
| --- | --- | --- |
| first row | 1.20 | 2.57 |
| 90% of the rows | 1.37 | 2.01 |
| end | 1.08 | 1.27 |

The first two p99 ratios miss their bound of 1.5. `--target-utilization` trades throughput for them.

## Known limits

- In a burst of a template that a node has never run, `busy` takes up to 4 s.
- A burst of large queries that all have different templates is over-admitted.
- A single node, with no peer to use, gives 0.17% `busy` at 75% in the simulation.
- Three warm nodes accept all of 1,000 one-document queries a second. In their first 12 s they refused 2%, 4% and 29% in three
  runs, while the JIT compiler competed for the cores and the slowest accepted queries took seconds.

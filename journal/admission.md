# Admission

## Problem

A homepage costs nothing when it is accepted. Its 9,000 documents arrive over the next two seconds, and most are fetched
on other nodes. A threshold on measured CPU therefore accepts a whole burst. A limit on running queries cannot serve both
7 homepages and 1,000 one-document queries a second on a node. Poisson arrivals at 75% of capacity may get at most 0.1%
`busy`, and under overload the accepted queries must not slow down.

[The manual](../docs/development/design.md#admission) describes the result.

## Regulating delay

The first design, described at the end, ran 60 machines at saturation: offered 700 homepages a second they accepted 326, with
p99 ratios of 3.8, 3.1 and 2.1. The utilization at which latency breaks differs between machines, so the target is now the delay.

**The signal.** The wrong guess was that event loop lag would show it. On three overloaded nodes of two cores the lag was mostly
1-3 ms while batches between the nodes waited 10-30 ms: the probe stops with the process in a collection pause, and sees no socket
buffer. Each batch now carries a timestamp. A median over 0.9 s then hid most of that delay, because it came in bursts (about 2 ms
against a mean of 15). A mean with clipped outliers replaced it, for 3% of throughput in the model. Twenty-four machines showed 14.6 ms at
the rate where p99 reached its bounds (50a2959); the default of 20 ms leaves room above that rate.

**The controller.** The limit is the work rate over a load factor, `u + (1 - u) * delay / target`, which extrapolates along the
queueing curve. Additive increase was rejected on paper: below capacity it learns nothing, so a step either overshoots or is refused.

**The model.** `SimulatedCluster` has 60 nodes whose speeds span a factor of two. Owner work falls on all of them, each pauses for
130 ms every 10 s, and reports are up to 300 ms old. The target is 10 ms, which it reaches at about 300 a second. The ratio is the time of
a query's last response over that time without queues. One seed; rows are cumulative, and the latencies only compare policies.

| Policy | `busy` at 285/s | Forwarded at 285/s | Accepted of 600/s | p99 ratio | `busy` only after a forward, at 600/s |
| --- | --- | --- | --- | --- | --- |
| Utilization 0.9 only, fixed share per node | 0.01% | 27% | 362 | 1.68 | 19% |
| With the delay target | 6.4% | 59% | 298 | 1.27 | 10% |
| The same with a bucket of 1.2 s instead of 0.8 (not kept) | 0.69% | 47% | 299 | 1.29 | 11% |
| The same, halving the bucket after a refusal (not kept) | 15% | 66% | 282 | 1.24 | 10% |
| The same, forwarding sooner to the best of 8 peers (not kept) | 9.2% | 88% | 298 | 1.28 | 20% |
| **Nodes with a backlog share the whole limit; no forwarding in a full cluster** | 0.01% | 33% | 300 | 1.28 | 0 |
| **A higher threshold for forwarding, a bucket of 0.9 s** | 0.00% | 17% | 300 | 1.28 | 0 |
| **The clipped mean** | 0.01% | 21% | 290 | 1.27 | 0 |

Forwarding was the wrong way to pool capacity: old reports send many queries to the same peer. Moving the rate instead costs no packet.
A step from idle to 3,000 a second was admitted at 590 in the first second and 266 a second in the next five, with p99 ratios of 1.44 and 1.25.
Charging every growth of a query at once, while refunds wait for its end, cost 10% of the throughput after such a step; only outliers are
now charged early.

**A collapse that the model missed.** Sixty machines with `--target-delay 1s` (014735e) never recovered from one slow owner. It reached 1.8
million open documents, every query waited for it with an extended deadline, and the rate limit kept admitting until 25,000 queries were
open. Takeovers then sustained the load. The causes in admission:

| Cause | Remedy |
| --- | --- |
| One node's second of delay is 17 ms in the mean of 60 | The worst node has a limit of its own, and requests that wait for an owner count as delay |
| A rate limit does not notice that nothing ends | A node refuses while a quarter of its queries are past their timeout. Pending documents would not show it: one owner holds only 2% of a query's |
| Takeovers were admitted at any load | They wait beyond 5 s of the rate |
| The JVM reports elapsed compilation time, which was subtracted from CPU time. The saturated node reported a utilization of 0.17, and so got a larger share | At most 40% of the process's time is subtracted |

Each of the first three has a seeded test; the bound on takeovers was chosen by reasoning.

## Hub queries

This was the first throttle. [expensive-queries.md](expensive-queries.md) has its successor, and the present cost estimates.

Three nodes of two cores served 5 homepages a second, and got 51 hub queries with the default budget within one second. The machine's other
cores were busy. One run per row, except where a range is given.

| | Hub queries accepted | Homepages refused | p99: first result, 90% of rows, end |
| --- | --- | --- | --- |
| Two priorities; the template is known | 3 | 0 of 123 | 2.0, 1.7, 1.2 |
| Two priorities; the template is new (four runs) | 20 | 13-24 of 94-198 | 7.0-8.3, 3.4-4.7, 1.9-2.0 |
| The same with the throttle, on a commit that also has separate query threads | 23 | 14 of 198 | 1.6, 2.2, 1.5 |

Admission cannot know a new template's cost, so 20 hub queries, about 15 s of capacity, ran at once. The throttle spreads them over
the spare rate, and they pay for it: they took over 45 s instead of 17. It pauses whole slices, because a hub's links cost CPU
before any request. A window of open requests was rejected, since one slow pod would fill it. The remaining refusals coincided with the first
seconds, when the burst was charged as ordinary work, so a burst of a new template now has low priority. After that change
`LinkExplosionTest` refused 1 of 411 ordinary queries, against 7-43% in version 0.1.0.

## Deadlines and coverage

Version 0.1.0 stopped a query's clock while utilization exceeded 0.85, for at most twice its timeout. That tripled the deadline on a node that
was only busy, and still lost documents in a longer stall. The clock now slows in proportion to the delay, without a bound.

Four manifests under overload on 60 machines had a coverage of 99.86%. That record was not examined again. Owners shed requests by
the deadline that a query had at first, which can cost a late query documents at a contended pod; see the known limits.

## Measured

Three nodes pinned to two cores each, with 4 GiB of heap; the simulator and the generator shared two more, and the machine's other cores
were busy. Each row is one run of 20-25 s after a ramp. "New" also contains the other speed changes since 0.1.0. Figures are median / p99.

| Offered per second | Version | Accepted | First result | 90% of rows | End | Coverage | `busy`, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32 | 0.1.0 | 17.4 | 1.68 / 8.66 | 2.58 / 4.89 | 1.43 / 2.14 | 99.974% | 10 / 141 |
| 32 | New | 15.0 | 0.91 / 2.28 | 1.29 / 2.09 | 1.11 / 1.51 | 99.992% | 5 / 141 |
| 32 | New, ZGC | 11.2 | 0.88 / 2.97 | 1.25 / 2.02 | 1.09 / 1.55 | 99.990% | 4 / 26 |
| 160 | 0.1.0 | 16.2 | 1.03 / 2.52 | 1.51 / 2.26 | 1.12 / 1.84 | 99.982% | 6 / 169 |
| 160 | New | 16.6 | 0.93 / 3.07 | 1.31 / 2.46 | 1.14 / 1.62 | 99.991% | 4 / 138 |
| 160 | New, ZGC | 11.8 | 0.82 / 2.70 | 1.20 / 2.42 | 1.09 / 1.51 | 99.985% | 3 / 19 |

At 32 a second the tail is much shorter, at a lower rate. At 160 the medians improve and the first two p99 ratios do not. Both still miss their
bound of 1.5 in every run, and this cluster's highest rate within the bounds was not searched. The p99 of `busy` is the length of G1's pauses,
which averaged 140 ms here: refusing before the signature check lowered only the median. The policy has not been measured under overload on 60 machines.

## Known limits

- Owners do not learn of an extended deadline. They assume 4 s more, so a throttled or late query gets `pod_rate_limit` at a pod
  that four or more users keep busy for longer.
- Small clusters pool less. In the model, three nodes give 0.1% `busy` at 73% of their rate limit, and sixty give 0.01% at 98%.
- Doubling the load at once, to 83% of the limit, gives 3% `busy` for 10 s in the model, because a low load underestimates the limit.

## The first design: regulating utilization

Version 0.1.0 (b6aaae6) had one leaky bucket of predicted documents per node. This part describes that version.

- A query is charged the mean size of earlier queries with the same template (its text without IRIs, strings and
  numbers). The charge is corrected every 100 ms and at the end.
- The bucket drains at 90% of capacity, which is the measured document rate over the measured utilization. The ratio
  needs no cost constant, and its fixed point is the target utilization.
- Utilization is the largest of process CPU without JIT compilation, machine CPU up to twice that, the share of probe
  tasks that wait for an event loop (for nodes that share cores), and the peers' mean (for the owners' work).
- CPU time that a query's documents do not explain is charged too; see [independent-check.md](independent-check.md).
- Event loop lag and the memory of running queries are separate limits.

### Options tried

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

### What failed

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

### Measured

Three nodes pinned to two cores each (the machine's other cores were busy), offered 70 homepages a second for 22 s after a 33 s
warm-up, one run. They accepted 6.2 a second at a utilization of 0.76 to 0.83, with 99.997% coverage. `busy` took 14 ms at the
median and 76 ms at p99, with the load generator on the busy cores.

| ratio to the floor | median | p99 |
| --- | --- | --- |
| first row | 1.20 | 2.57 |
| 90% of the rows | 1.37 | 2.01 |
| end | 1.08 | 1.27 |

The first two p99 ratios miss their bound of 1.5. `--target-utilization` trades throughput for them.

# A second sender for each pod

## Problem
A killed or paused node may add 1.5 s to 90% of the rows and 3 s to the end, at p99. With [standby permits](failover.md) its pods get no request for 1.5 s,
because the owner may have used all ten permits in its last second. A request to a stalled pod then starts its timeout again.

**Second senders were built and then deleted;** 6f7fda1f added them, and 97f8f3a0 has them behind a switch. In a simulation with direct origins they meet both targets for the queries that are not resumed.
But they lengthen the tails without a fault, and four real nodes without direct origins missed both targets. [Standby permits stay](#the-decision), and miss the target for the end.

## Design
| Question | Answer | Rejected on paper |
| --- | --- | --- |
| How are the permits divided? | Two pools, of 7 and 3 (`PermitPool`). Each passes between nodes by the existing calculation, so no detector matters to the limit | One allocation with two holders: a paused server's unread requests would have to be attributed to roles anyway |
| How many may be in transit? | 6 and 2. A successor in either pool needs one permit to learn that [the server reads](permit-handover.md#a-paused-server) | 7 and 3: each change of holder during a server's pause would add a request |
| Who is the second sender? | For each 128 adjacent shards, the highest hash outside the owner's zone | By shard: every node would connect to [every origin](origin-affinity.md). By owner: one node would get all of a lost one's work |
| How does a burst get ten? | The owner returns up to three requests a second, and the executor forwards what an owner returns (`Overflow`). That needs no new frame | The owner forwards: the result would pass through it too |
| When is an owner bypassed? | Once its connection is closed or has been silent for 0.5 s | After 0.3 s: loops on virtual machines stall for up to 0.45 s. When it is slow: a node with a slow network of its own would bypass all |
| Which result counts? | That of the request's present holder in `RequestTable`; the other is dropped | |
| Does a repeated request keep its deadline? | No. Nothing tells the second sender that the pod was failing, so it waits a whole timeout | |

Pauses reach both senders, since every node already relays them to all others. Shared requests and those without a pod pattern never overflow.

## Without a fault
`WorkloadModel --rate 20 --warmup 45 --duration 100 --hop-ms 15 --background-hop-ms 30`, 2,038 queries, one run each. Direct origins add `--confirmation-ms 30`, and second
senders `--second-senders`. Ratios to the floor:

| Origins | Permits | First result, p99 | 90% of rows, p99 | End, median / p99 | Overflow |
| --- | --- | --- | --- | --- | --- |
| Direct | Standby | 1.41 | 1.41 | 1.03 / 1.51 | |
| | Second senders, first version | 1.42 | 1.45 | 1.04 / 1.61 | 1.5% |
| | Second senders | 1.45 | 1.42 | 1.04 / 1.80 | 1.5% |
| Others | Standby | 1.42 | 1.54 | 1.03 / 1.63 | |
| | Second senders, first version | 1.52 | 1.55 | **1.52** / 2.10 | 3.2% |
| | Second senders | **1.52** | 1.57 | 1.14 / **2.01** | 2.1% |

The first version returned every request that could not be sent. At a stalled pod those filled the second sender's queue, which has two in transit, and waited there
for one timeout after another. A pod that has not responded now overflows only once all seven permits are used, and none after a timeout. That restored most of the median, but
lengthened the end's tail at direct origins, for a reason not established.

The model has no CPU time or packets. Overflow makes each node connect to a few more origins, and that cost was not measured.

## Through faults
`FailoverBenchmark 20 5 40 2 2 KILL PAUSE DIRECT_ORIGINS`, with and without `SECOND_SENDERS`: the real nodes on the simulated clock, two seeds, and homepages of 2,830
documents, so that a lost node has as many as one of 60 has of a full homepage. Its share of the rows and of the resumed queries is three times too high. Added seconds against
the paired run, as median / p90 / p99:

| Fault | Permits | End, about 66 running on other nodes | End, about 305 running or arriving within 20 s | 90% of rows, the quarter of those that stream |
| --- | --- | --- | --- | --- |
| Kill | Standby | 1.3 / 3.0 / 4.0 | 0 / 1.7 / 3.6 | 0 / 0.1 / 2.2 |
| | Second senders | 0.1 / 2.0 / 3.3 | 0 / 0.7 / 2.8 | 0 / 0.2 / 1.2 |
| | The same, at a later commit | 0.1 / 1.9 / 4.0 | 0 / 1.2 / 3.9 | 0 / 0.1 / 0.6 |
| Pause of 10 s | Standby | 1.3 / 3.3 / 4.1 | 0 / 1.6 / 4.1 | 0 / 0.1 / 2.2 |
| | Second senders | 0.8 / 2.3 / 4.0 | 0 / 1.7 / 4.3 | 0 / 0.4 / 1.4 |

Each p99 rests on one to three queries. Without a fault, 90% of the rows took 2.2 s at p90 with standby permits and 2.5 s with second senders.

`benchmarks/faults/run`, with the switch on: four real nodes on four shared cores of an overloaded machine, 2 homepages a second of five follows, no direct origins, one run each. **Both
records verified**, with at most 10 requests to a pod in a second and a coverage of 100%. A quarter of the pods lost their owner, so the times do not transfer to 60 nodes. No run with standby permits was paired with these;
[an earlier one](paired-faults.md) with five nodes added at most 3.1 s to the end after a kill and 6.4 s after a pause.

| Added seconds: median / maximum | End, 9 running | End, all 65 | 90% of rows |
| --- | --- | --- | --- |
| Kill | 5.1 / 7.0 | 0.1 / 7.0 | 0 / 2.5 |
| Pause | 5.2 / 7.4 | 0.3 / 7.4 | -0.1 / 5.0 |

The likely cause is the limit of two in transit. Without confirmations, a stalled pod needs a second timeout to reach the three that mark it unavailable.

On the simulated clock the limit held in 300 seeds of `RandomFaultTest` with second senders, and in 130 of `ClusterSimulationTest`, 30 of them with paused servers.

## The decision
`FailoverBenchmark 12 4 25 4 2 KILL PAUSE DIRECT_ORIGINS` at 97f8f3a0, with and without `SECOND_SENDERS`: four seeds and homepages of 1,790 documents, so a lost node again has about as many as one of 60 has of a full homepage.
Its share of the rows and of the resumed queries is five times too high. Added seconds, as median / p90 / p99:

| Fault | Permits | End, 76-79 running on other nodes | End, 8 resumed | End, all 397-422 | 90% of rows, all |
| --- | --- | --- | --- | --- | --- |
| Kill | Standby | 1.5 / 3.7 / 4.9 | 3.6 / 4.8 / 5.6 | 0 / 2.0 / 3.9 | 0 / 0.1 / 2.0 |
| | Second senders | 0.4 / 1.8 / 2.4 | 3.7 / 5.4 / 6.5 | 0 / 1.2 / 3.3 | 0 / 0.1 / 0.7 |
| Pause | Standby | 1.6 / 3.9 / 5.3 | 4.2 / 5.0 / 5.9 | 0 / 2.3 / 4.6 | 0 / 0.1 / 2.2 |
| | Second senders | 0.7 / 2.3 / 2.8 | 4.5 / 6.4 / 8.5 | 0 / 1.6 / 4.3 | 0 / 0.1 / 0.4 |

Second senders are clearly better through a fault at direct origins, and with the resumed queries of 60 nodes would probably meet both targets there. This light load shows no cost without a fault,
but the model at 20 a second does: the end's p99 ratio rises from 1.51 to 1.80, and without direct origins two bounds break. Those bounds hold all the time, and sixty nodes already miss them.

A switch was not worth keeping either. It was a constant that no operator could set, nodes that disagreed on it would break the pod limit, and it had the gaps below. Its branches lay on the path of every request.

No tuning of standby permits reaches 3 s. The slowest queries were 3-5 s old at the fault. That fits a request to a stalled pod that had nearly timed out, and that is sent again 1.5 s later. Lending permits, described at the end, remains the design to build.

## What remained
1. **The end.** Resumed queries lost up to 6.4 s after either fault, and queries that arrived after a pause up to 4.3 s. The causes were not traced. The guess for the later ones is the paused node's return: a handover leaves an owner three
   permits, and a new second sender has one for 3 s.
2. **Documents.** Queries that arrived after the kill read 99.93% and 99.95% of their control's documents, against 99.99%. In the second run, the listed misses were `timeout`, `unreachable` or
   `pod_unavailable`, and queries that missed one pod had over 80% of the deficit. The guess is a pod that began to fail while the control still had its documents cached. It was not checked against the world.
3. **The second sender changes with the owner** if the successor is in its zone, which with three zones is about half of the time. The successor should come from the lost owner's zone or the third.
4. **The setting is not in the view.** Nodes that disagree on it would break the pod limit. It must become part of the layout, and of the peer protocol's version, before a release turns it on.
5. **Two seeds fail**, neither by the pod limit: number 19 of 100 in `keepsPromisesWithSecondSenders`, and number 13 of 30 in `keepsPromisesWithSecondSendersAtPausedServer`. In both, a node is slowed over 300 times
   and a working document gets `timeout` for lack of a connection.
6. A pause that one sender learns stops only the other's new requests, not those in its queue. `ltq_owned_shards` and the balancing ignore the second pool.
7. **Origins that are not direct.** The second sender needs three in transit, and then another way to learn that a server reads.
8. The fault tests did not run with the switch on, and nothing ran on separate machines.

The better design may be to lend permits instead of moving requests. The owner would ask the second sender for its three only for a pod with a burst, and keep the cache, the fair queue and the
evidence of a stall in one place. It would cost the eighth request one round trip, and nothing else would change without a fault.

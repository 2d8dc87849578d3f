# Placing logs and keys by zone

## Problem

With 20 of 60 nodes and one coordinator cut off, the cluster nearly stopped for 30 s, and 59 queries never ended because
their logs were unreadable. Copies were placed at random, so a third of the nodes holds two or more of the three
copies of 26% of the ledgers. Their writers wait for the add timeout of 10 s, and their recovery for the zone. The same
share of idempotency keys loses its majority. With one copy per zone neither happens, and nothing has to detect the failure
first: two acknowledgements commit an entry, and two replies recover a ledger.

## Logs

`CopyPlacement` picks each copy at random among the zones that have none yet. New ledgers, the replacement of a failed
bookie, repairs and moves all use it. The zone comes from the member, so no stored format changed. BookKeeper's own
zone-aware policy was not tried: it resolves zones from host names, and repairs do not go through it here.

**With two zones up.** These options were compared by reasoning.

| Option | Assessment |
| --- | --- |
| Two copies, one per zone | One more slow or failed node then stalls its writers for 10 s, and blocks recovery |
| Three copies, with an acknowledgement from each zone | The lone copy has the same effect. A second zone's loss stops the coordinators anyway |
| **Three copies, two of them in one zone** | As robust as a cluster without zones. The copies must be spread again later |

**A zone's return.** Strict placement would make it a second outage. The first node to rejoin is its zone's only bookie,
so all 40 other nodes would rotate their ledgers onto it: 14 times its normal writes, computed. Two rules prevent that.

1. A zone is preferred only once it has a twelfth of the candidates, which bounds a bookie's load to four times the mean.
2. Closed ledgers are spread by a thread of their own at 2 MiB/s, a quarter of a repair's rate, so they delay no repair.

Not repairing at all during a zone's outage would save both copies. It was rejected because the logs would stay at two
copies for an unbounded time, and a node would have to remember the zones of departed members.

A writer avoids its own bookie, unless that is the only one in its zone.

## Keys

A key's registrars are the best-scoring nodes of its three best-scoring zones. With fewer zones, the best of the remaining
nodes fill up. The import protocol needs the property that a node gains keys only when another leaves, and
`RendezvousTest` checks it on random layouts. A node that changes its zone counts as another registrar for placement, but
as the same for the question whether a former registrar is absent. Otherwise a restart of all nodes with zones
would have refused every key for 30 s.

### Imports

After any departure, every node imported from every other, and each request had the member list twice. For 600 members
that is 359,000 calls and 34 GB, computed. Each node also compared N sets of N ids ten times a second while idle.

- A request now has a fingerprint of the members, and the ids that have left since the last import.
- Keys are assigned by 4,096 slots. A departure frees about 3 × 4,096 ÷ N of them, and only the nodes that gain one import.
  That bounds a departure at about 12,000 calls in a cluster of any size, or 20 per node at 600.
- At first those nodes still asked every member, because a binding can lie on a node that a joining one has displaced and
  not yet imported from.
- A source that had reported missed imports is asked again regardless. Its stale report would otherwise make it count as absent.

These counts come from `Coverage` on every member of three equal zones, without a network. Before, each survivor asked every other.

| Members | Departed | Calls before | After | Request bytes after |
| --- | --- | --- | --- | --- |
| 60 | 1 | 3,422 | 1,102 | 0.1 MB |
| 240 | 1 | 56,882 | 8,806 | 1.0 MB |
| 600 | 1 | 358,202 | 6,578 | 0.8 MB |
| 600 | 200 | 159,600 | 159,600 | 573 MB |

The loss of a third of the nodes gives almost every survivor a slot, so that case still made N² calls.

**Asking only the remaining registrars.** Departures only promote nodes, so without a join a slot's bindings lie on its current registrars.

| Option; only the last was built | Assessment |
| --- | --- |
| Ask the best few nodes of each slot | Wrong once more nodes than that have joined |
| Ask everyone only within a fixed time of a join | A joining node's import can take longer |
| **Ask the two remaining registrars, which say whether their own imports are complete** | If one's are not, or the slot has lost two registrars, the importer asks everyone as before |

A zone's loss takes one registrar from each slot, so it costs at most 2 × 4,096 calls in a cluster of any size. `CoverageTest` checks that for 180 members,
where all pairs are 14,280, and checks on random joins and departures that a voter has every binding that any member has.

The test's first run made 16,260 calls among 160 survivors. Nodes that start together report each other as missed sources, and such a report is asked
for again during the five minutes for which it counts. So a zone's loss that soon after the cluster's start still costs about half of all pairs. A zone's
return costs each pair with a joining node one call, since that node's old disk may have any key.

The member lists that a node stores for its restart record how keys were assigned, so a list of 0.3.0 keeps its meaning.

## Scoring a recovery

Counting the queries that end in each second would show a dip four seconds late, and counting the accepted ones would call a growing backlog a recovery.
`RecoveryReport` counts arrivals that end within twice the earlier median, which is the score's bound on the end and needs no floor for each query.

`benchmarks/faults/run` cut off one of three zones of one node each for 25 s, at 3 reduced homepages a second and with all processes on two cores. All 218
accepted queries ended and verified. The worst 30 arrivals were 97% served after the cut and 100% after the return. That tests the method, not the capacity.

## Checked

`ZoneFailureTest` runs six nodes and three coordinators under 2 queries a second. It kills one zone, and cuts one off, and
restores it only after the interrupted queries have ended. With all processes on three cores, all 109 and 79 accepted queries
ended complete and verified. The longest took 10 s in one run and 26 s in the other.

Single runs of the same cluster then lost a zone for 30 s. A query takes about 3 s without a fault.

| The zone | Accepted and verified | Longest query, s | New queries on the other zones |
| --- | --- | --- | --- |
| Paused, with a following coordinator | 163 | 9.5 | Ended in 5 to 6 s if sent in the first second, and as usual after 2 s |
| Paused, with the leading coordinator | 164 | 11.8 | Ended in 5 to 6 s if sent in the first second, and as usual after 3 s |
| Cut off, but reachable by clients | 169 | 14.1 | |
| The same, after the changes below | 171 | 10.2 | |

None waited for the add timeout. At this load and size, the runs say nothing about capacity or the cost of a zone's return.

**A zone that is cut off holds on to its clients.** Its nodes still heard each other, so they took the missing lease for a
coordinator election, and abandoned their queries after 8 s instead of 5 s. Peers now count as responding only if they
make a majority. Those nodes also answered a new call only after 2.5 to 4.6 s. The first guess was their wait for readiness, but that is 1 s: the
rest was the lookup of the call's idempotency key, whose registrars are in the other zones. A node that has detected its
partition now skips both, and answered in 9 to 92 ms.

# One supervisor changes the view

## Problem

Every member wrote its own changes to the view, and each change retired a full copy of the layout. Every member that saw
any fault read all heartbeats. Three things followed, the first two from a review of version 0.3.0:

- Removing 100 of 300 members retired 100 layouts in one write of 1,089,522 bytes. ZooKeeper closed the connection, and
  since a removal took precedence over pruning, the lost pods never got a sender.
- One kill among 600 members caused 1.8 million heartbeat reads a second.
- 240 idle nodes spent 29 cores in `ltq-membership`, soon after their start.

The last was not reproduced on 240 machines. With 240 instances of `ZooKeeperMembership` in one process and a real coordinator, all on
three cores, version 0.3.0 never became idle: 97 had joined after 90 s, and 120 after three minutes. Each node that was not yet a
member read the whole view and all heartbeats, and encoded and wrote a view, five times a second. One write won, and made
all nodes decode a longer view. So the likely cause is the start itself, and the return of a zone is the same case.

## Design

| Part | Choice |
| --- | --- |
| Who reads | The first healthy member reads all heartbeats. Every other node reads two. If those have failed, it reads all until it finds a healthy member before itself, which takes two reads |
| Joins | A node stores a request, and the supervisor grants all at once. It checks that no registration at that address is newer than the view that the node had read, since a join declares the earlier ones stopped |
| Drains and stops | A member states its intent in its heartbeat |
| Rate | One batch per 6 ms times the members, so a node's cost per second does not grow. None starts in the last second of a handover |
| Layouts | One write retires one layout. It is stored as a difference, and equal senders are grouped. Every write also prunes |
| Damping | A zone whose members are all silent counts as one failure. Without zones, [the timeouts grow](removal-damping.md) as before |
| Partitions | The supervisor repeats the greedy choice until no broken connection is left, and removes a whole zone in one write |
| Comparing oneself with all | A node that suspects its network, clock or route collects the heartbeats 32 at a time |
| Owners | A view that keeps the layout keeps the computed owners |

Options that were not built:

| Option | Why not |
| --- | --- |
| Only smaller views | A returning zone of 200 would still write 200 views, each of which rejects one renewal of every member |
| Three fixed supervisors | All three may be in the lost zone, and they double the reads of a healthy cluster |
| Every node that sees a silent neighbor reads all | After the loss of a third, that is 70% of the others |
| Deriving a new layout's owners from the last one's | A full refill now takes 60 ms at 600 members, spread over the event loops |

## Results

On the simulated clock, one seed, with three zones. The simulated store has no watches.

| 60 members | Before | After |
| --- | --- | --- |
| A zone is cut off: all pods have a sender after, s | 5.45 | 1.6 |
| Peak heartbeat reads a second | 18,000 | 890 |
| Views written for its return | 45 | 22 |
| The link between two zones fails: all pods have a sender after, s | 18.9 | 3.4 |
| Largest view, bytes | 8,018 | 1,983 |

Version 0.3.0 did not finish a simulation of 240 members within 200 s of real time, so 600 have no earlier figure.

| 600 members | All pods have a sender after, s | Nine permits after, s | Peak reads a second |
| --- | --- | --- | --- |
| Healthy | | | 8,972 |
| A zone is cut off | 1.95 | 5.0 | 13,762 |
| A zone is killed | 2.15 | 5.55 | 6,776 |
| A third is killed, without zones | 4.8 | 5.0 | 11,762 |
| The link between two zones fails, from the first report | 3.4 | 6.8 | 8,980 |

The largest view had 21,562 bytes. A restarted zone owns its pods with all permits after 10 s. As in any handover, a moving pod has five to seven
permits for 6 s of that, and none while its new owner has not yet read the view, here for up to 0.15 s.

The 240 instances on three cores all joined within 25 s, during which their leases lapsed 1,838 times. Idle, the membership thread of each then used
0.002 cores. A killed zone was removed by one view after 1.7 s, and was active 6.5 s after its restart, without a lapsed lease. One kill made 53 leases lapse, since all
instances decode a view on the same three cores.

In a cluster of six real nodes on three cores, a minute after a start without warm-up, an idle node used 0.107 cores: 0.017 for admission, 0.016 for peers,
0.013 for membership and 0.012 for compilation.

Computing the owners of all shards at 600 members took 227 to 278 ms for every view. It now takes 56 to 62 ms for a new layout, and 1 to 6 ms for another view.

## Costs and wrong guesses

- If the supervisor fails, its successor begins to measure the others' silence a second late. A killed zone of 20 that included it had senders
  after 2.5 s instead of 1.5 s.
- A join or drain waits for the supervisor's next read, and in a large cluster for the next batch.
- The slow-network detector compared its own present round trip with heartbeats that were a round trip old. That had been hidden because a node
  needed several reads to get from three heartbeats to all. The supervisor always has all, and drained itself when the coordinators became slow.
  The detector now compares published values.
- The new timing made 2 of 199 seeds of the route changes in `ClusterSimulationTest` list a working pod as `timeout`, against none of 158 before. In the one that was traced, a response's head had arrived
  just before the loss, and no other connection to that origin had failed: [the same case](cluster-simulation.md#a-body-lost-in-a-route-change), without the evidence that its fix relies on.

## What remains

Leases and log metadata share an ensemble, and every node replaces its three sessions in an election. Neither was measured at 600 nodes.

# Origin affinity

## Problem
On 60 machines at only 100 homepages a second, each was already 70-76% busy and sent 11,000 packets a second. Hashing pods
over all nodes gives every node a connection to all 64 origins, beside those to 59 peers. Each is flushed on a timer, so
the number of packets depends on the number of connections and not on the load.

## Options

| Option | Verdict |
| --- | --- |
| Longer flush intervals | Rejected on paper: 20 ms already added about 300 ms to 90% of the rows, of an allowance of 690 |
| One owner per origin | Rejected on paper: 64 origins on 60 nodes give some nodes twice the load |
| 8 shards per origin, by plain rendezvous hashing | Rejected on paper: 8.5 shards per node have a standard deviation of 34% |
| The same, with a cap of an equal share per node | Built: `--shards-per-origin`. The fullest node has 9 shards, 5% above the mean |
| Relaying peer traffic over a grid of 8 by 8 | Not built. It would cut 59 connections to 14, but double the bytes and the hops |

## Result
60 nodes at 200 homepages a second with ZGC, one run each, on different sets of machines:

| | Without, 286c4ce | With, afdd4d6 |
| --- | --- | --- |
| Pod flush interval and simulator tick | 20 ms | 10 ms |
| Packets sent per second, two sampled nodes | 7,900 and 9,100 | 5,000 and 6,400 |
| CPU per document | 74 µs, and 67 µs a minute later | 60 µs |
| 90% of rows over the floor, median | 1.87, and 1.45 a minute later | 1.28 |

The fall in packets, although the flush interval was halved, is mostly this change's. The other two lines are not: the second
commit also has the work of [executor-cost.md](executor-cost.md) and [peer-transport.md](peer-transport.md). No run isolates it.

## Costs
With the cap, a lost node also displaces a few shards between live nodes. On the simulated clock, with half of the pods in
origin shards, the pause after a kill grew from about 2.0 to 2.4 s, and after a paused owner to 3.4 s. [failover.md](failover.md) has the
figures for permits that return in stages.

The option is off by default, because a provider with half of all pods would put half of the load on 8 nodes. Weights per
origin would lift that restriction.

## A table from measured demand
Nobody finds an option, so d580cfe replaced it. An origin's shards are now adjacent, and the oldest member cuts the sequence into ranges of equal
measured demand. A provider with half of the pods gets half of the nodes. Its own queries are the sample, since queries reach all nodes alike.
Shards without demand, and those of a lost node, stay spread by hashing.

On 60 machines a node then has four or five pod connections instead of 64. In the 20 s before the first table, it received 10,700 packets a second for
27 MB; in the 20 s after, 5,300 for 55 MB. That table came only after 40 s, because it waited for 8,000 sampled requests per member. With 2,000 it comes after 20 s.

# A node with a slow network

## Problem
A node whose packets are delayed by 200 ms keeps its lease. As an owner it adds 400 ms to each request, and as an executor 200 ms to each
step and commit. Among 60 nodes, 1.7% of the queries start at one of its pods and 1.7% run on it, so by calculation either role alone breaks
the p99 of the first result. As a bookie or a registrar of idempotency keys it delays nobody, because two of three replies suffice.

## Options
They were compared by reasoning; only the chosen ones were built.

| Reaction | Verdict |
| --- | --- |
| Lower its weight in the shard table | It would still run queries, and own the shards that are spread by hashing |
| Remove it like a node whose [renewals are late](fault-delay.md#a-member-without-a-lease) | Pauses its pods, although it can hand them over |
| It drains as for a shutdown, stays a member, and reports itself unready | Chosen. Its running queries and its copies of logs stay |

| Signal | Verdict |
| --- | --- |
| The round trip of peer heartbeats | Includes the wait for two event loops, so an overloaded node would drain, recover and return in a cycle |
| The round trip of lease renewals, against a fixed limit | Depends on the coordinators' disks |
| Its median over 5 s, against the median member's | Chosen. It is measured on the membership thread and travels in the heartbeat. It does include [the wait for a core](lease-lapses.md#a-starved-node-that-drains-and-returns) |

A node acts only if at most a fifth of the members are slow, so a slow coordinator drains nobody, and neither does a cluster of under five
nodes. The Java client avoids a node that refused a submission as `unavailable` for 10 s, since the refusal itself costs the delay. It avoids
at most a fifth of its nodes, or all clients would crowd the first node that is ready after an election.

## Evidence
On the simulated clock (`SlowNetworkTest`), members with delays of 120 to 450 ms own no shard after at most 12 s, and take them back afterwards.
`PacketDelayTest` delays one of five real nodes by 200 ms under load. The capacity that a large cluster keeps was not measured here.

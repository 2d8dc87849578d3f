# Lapsed leases on noisy machines

## Problem
In [two runs of 60 nodes](where-the-time-goes-median-admission.md), leases lapsed 66 and 58 times in four minutes without a failure, and queries had 6.5 s or more of `cluster` delay on average.

## Why they lapse
The guesses were a coordinator's disk, a saturated event loop, and a renewal that waits behind other traffic. The nodes' counters and logs of run E fit none of them.

| Observation | Conclusion |
| --- | --- |
| 51 of 60 nodes had no lapse, and the median member's renewal took 11-22 ms | Not the coordinators |
| Three nodes had 48 of the 58. They lost 2.2-2.6 of their 4 cores to their hosts | The node's own stalls |
| Renewals have their own thread and connections | They wait for a core, not for other work |
| Run A had two lapses in 13 minutes, and still 2.0 s of `cluster` delay | Lapses were not the source of the delay; [handovers](handover-cost.md) were |

A lease lapses when a stall and the next renewal's round trip together exceed 600-800 ms. On real processes, stops of 300 ms caused none, and each stop of 900 ms one.

## What a lapse costs
Five nodes, a coordinator, the simulator and the generator shared five cores of a busy machine, with the first-tier compiler only: 6 homepages a second of 1,080 documents, over HTTP/2 to 16 direct origins.
Temporary tracing attributed each session's fault delay to its source.

**With prompt servers, almost nothing.** One node was stopped for 900 ms every 6 s. Sessions had 974 ms of delay for the stop itself, and 124 ms for the wait for the next renewal. No request was repeated.

**With a lagging server, every open request on its connection.** A node without a lease reset each connection that had a request unconfirmed for 0.8 s, or a blocked write. In E, 1.3% of the requests of the node with the most lapses got neither
a response nor a timeout, against 0.06% at a typical node. A reset request keeps its permit for up to 4 s, and a stalled pod's timeout starts again.

The reset keeps a request from leaving the send buffer so late that it arrives after the successor's wait. But that wait counts from the lease's end, not from the write. A request written at the lease's end could always stay
for 0.8 s, so all others can stay as long. `SendAuthority.allowsBuffering` now says so. A node that learns that it has lost a shard still resets at once.

To measure that, the simulator was stopped for 2.1 s, and one node for 900 ms within that, three times in 28 s. One pair of runs with the same arrivals:

| | Before | After |
| --- | --- | --- |
| Lapses | 3 | 3 |
| Connections reset | 33 | 0 |
| Mean fault delay, ms; the stops themselves are 660 | 1,556 | 676 |
| Mean of each second's median end, ms | 6,426 | 6,104 |

## A starved node that drains and returns
`SlowNetworkDetector` was meant to ignore load, because renewals wait for no event loop. But they wait for a core. In D and E, nodes logged `Handing over all pods` 26 times, mostly those with the lapses. Each became idle,
renewed quickly again, and took its pods back within 24 s. One did so seven times in 200 s. Each round is a handover in each direction, and then further ones while the shard table and the node's weight follow.

| Option | Verdict |
| --- | --- |
| Judge by the fastest renewals, so that only a slow network drains a node | Not built. A node that stalls for 0.6 s every ten seconds is better out of service |
| Stay out for a minute per earlier handover in the last ten | Chosen. The first return is still immediate, for a network delay that has ended |

Waiting nodes count toward the fifth of the members that may be out. In `SlowNetworkTest`, a member that is slow only while it owns pods drains three times in three minutes.
The cycle was not reproduced with real processes: a node that shared one core with a busy loop for 70 s neither drained nor lost its lease.

## Making lapses rare
| Option | Verdict |
| --- | --- |
| A lease of 1.2 s, whose standby permits still end after 0.4 s | Not built. It would save a stalled node one renewal's round trip per stall, and delay seven of ten permits by 0.4 s in every failover |
| Renew every 100 ms | Not built. It tolerates 100 ms more, and doubles the coordinators' writes |

So the lease is unchanged. The nodes that had most of the lapses now spend most of their time without pods, which no run at that size has confirmed.
On hosts that took 0.41 cores from the mean node, one lease of 60 lapsed in 210 s.

## The loss of the leading coordinator
When a zone with the leader was cut off from 60 nodes, all leases lapsed. The followers gave up on the leader after 1.1 s, but had a new one only after 3.1 s, and the zone was removed after 4.4 s.

A thread dump showed a follower in `SSLSocket.close`, which reads from the silent leader for one more timeout of 1 s. Followers now close that socket on another thread, by ZooKeeper's `learner.closeSocketAsync`.
A killed leader does not show this, because its kernel closes the connection. The remaining second on those machines was not examined.

With three coordinator processes over TLS and no clients, the leader was stopped four times. Seconds until both others served again:

| Before | After |
| --- | --- |
| 2.57, 2.49, 2.50, 2.67 | 1.53, 1.40, 1.35, 1.67 |

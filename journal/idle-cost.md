# What an idle node costs

## Problem

An idle node may use 0.1 cores in a cluster of 240. Among six nodes it used 0.107, and every connection added five heartbeats
a second in each direction. On virtual machines a wake-up costs 100-350 µs, so their number matters more than the work.

## Heartbeats

| Option | Assessment |
| --- | --- |
| Close idle connections | The first query after a pause would need a TLS handshake with every peer |
| One longer interval for all connections | A silent owner would hold its requests for that much longer |
| Fast heartbeats to all peers while the node has any query | One query a second in the cluster would keep all connections fast |
| Heartbeats only to a few neighbours, with gossiped load reports | A second mechanism, and a broken link between two others is found only by a request anyway |
| **The idle connections of a node share 50 heartbeats a second** | Chosen. Up to 14 peers, and on any connection that was used in the last 6 s, nothing changes |

Each heartbeat announces the next, so the two ends need not agree on the cluster's size. Any message cancels the announcement at both ends.
The one race is a request that crosses an announcement, so a node ignores those that arrive within 2 s of its own message.
The heartbeats are spread over the ticks, although one burst would be cheaper: a node that is cut off must notice that before its first
request to a pod times out, or it would blame the pod.

The price is that, among 240 nodes, an unused link's failure is noticed after up to 7 s instead of 2 s, and a load report over an idle
connection is up to 5 s old. Leases do not depend on either.

One node's peer transport ran against all its peers in one JVM, over TLS on loopback (JDK 25, two cores of a busy virtual machine). The table has
that node's event loop over 15 s, after 40 s. The versions ran at the same time, once each.

| Nodes | CPU, ms/s: before | After | Wake-ups a second: before | After | Packets sent a second: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 16.0 | 15.3 | 114 | 118 | 55 | 55 |
| 60 | 44.3 | 15.5 | 411 | 126 | 298 | 54 |
| 240 | 108.6 | 21.5 | 473 | 97 | 1,250 | 52 |

That left about 110 wake-ups in a cluster of any size. Each heartbeat's flush started the batching timer, which fired four times with nothing to send, and the
network's own tick had another phase than the connections'. A batch of heartbeats now starts no timer, and all ticks share a phase. Against the first version again:

| Nodes | CPU, ms/s: before | After both changes | Wake-ups a second: before | After both changes |
| --- | --- | --- | --- | --- |
| 12 | 19.8 | 12.0 | 120 | 61 |
| 240 | 109.0 | 18.1 | 531 | 65 |

## The rest of a node

One of three idle nodes on two cores, two to six minutes after a start without warm-up and before the changes above, used 67 to 76 ms/s:

| Threads | ms/s | Wake-ups a second | For |
| --- | --- | --- | --- |
| Membership and ZooKeeper's clients | 14 | 67 | Five lease renewals and five reads a second |
| The collector and the JVM's timers | 14 | 209 | Shenandoah's control loop and pacer, every 10 ms each |
| Peer loop | 12 | 75 | Ticks, heartbeats and admission's probes |
| Admission | 12 | 33 | A third of it reads `/proc/stat` |
| The log | 9 | 50 | Polling its metadata and disk |
| Network and query loops | 6 | 70 | Admission's probes |

Most of that code runs too rarely to be compiled. The pacer's timer has no option but turning pacing off, which was not tried.

## What still grows

Each connection keeps a timer at 10 Hz, and the reports of all peers are decoded ten times a second. Neither adds a wake-up.
[240 real nodes](ten-times-the-users.md#240-nodes) have been measured since.

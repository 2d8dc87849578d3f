# Handing permits from one node to another

## Problem

The pod limit has to hold while ownership changes, including several changes within one wait and nodes that miss some
of them. Every query touches every node, so a pause in any handover delays all running queries, and a rolling restart of
60 nodes has 120 handovers.

## Options

| Option | Pause of the moved pods | Outcome |
| --- | --- | --- |
| Wait out the old lease at every change | 2 s | Kept for crashes |
| The old owner confirms that it stopped | 1.5 s, since its last requests still count | Not built |
| The old owner sends its permit state | One round trip | Not built: per-pod state on the wire, requests still unanswered, and a fallback for every failure in between |
| Split the permits 5 and 5, then switch | None; half rate for 4 s, or 9 s with the present arrival bound | Chosen, and [since shortened](failover-backlog.md#a-handover-in-two-stages) |

The split needs no message between the two nodes. It is one case of a general rule: a layout allocates permits, and a
node uses what the others' allocations under unreleased layouts leave over. Crashes, standby permits and pattern changes
follow from the same rule. Retired layouts stay in the view until released, so a node that missed changes needs no log.

Shards are computed on first use. Computing all of them would take 4 million hashes per layout at 60 nodes, on the
thread that renews the lease.

## What the simulation found

`RandomFaultTest` runs the protocol with senders that use every permit and are paused between check and write. The first
version had a proof sketch and failed at seed 3.

| Found by | Wrong assumption | Fix |
| --- | --- | --- |
| Seed 3, 11 arrivals | The held-back permit is free once the paused owner confirms the new view | Its late request still counts for 1.5 s after that |
| Seed 16, 11 arrivals | A node's limiter counts all its own requests | Not across a change of pod patterns, so it also holds back a permit for its earlier self |
| Seed 2027, 11 arrivals | A peer's late request is part of its present allocation | Not across a change of pod patterns; it is added |
| The standby test | A standby can use its permits after the removal | The new layout reserves them for the next standby, which left 10 - 7 - 3 = 0. A node now keeps permits that every later layout allocates to it |

After these fixes 12,000 seeds of 40 faults each passed, and each run recovered to full permits.

## A paused server

A paused server keeps up to seven unanswered requests per pod in its socket buffers. The successor took their permits after the arrival
bound, so the server read 14 or more at once when it resumed. With a pause and a node fault drawn together, 16 of 24 seeds of
`ClusterSimulationTest` failed.

| Option | Verdict |
| --- | --- |
| The old owner confirms the view only when its requests have been read | Not built. One paused server would hold up every handover for two minutes, and a drained node exits sooner |
| The old owner publishes the origins with unread requests | Not built. It does nothing after a crash |
| The successor waits only if its own first request is answered late | Not built. The server may have resumed just before that request |
| The successor sends nothing until a read probe has succeeded | Not built. It would cover any number of owners, but delays the first permits at every quiet origin by a probe and a second |
| The former owner's requests count until a second after the server has answered a later one | Chosen. It covers crashes too, and the standby permits are not delayed |

All of 60 such seeds now pass. A busy origin supplies the response within tens of milliseconds. At an origin that the new owner has not
read since the change, a pod has three permits until 1.5 s after the first response. That applies for two minutes, and would have slowed the first
queries of every new cluster, so a node that has used no permit for two minutes says so in its heartbeat and is not counted.

Each successor takes the same three standby permits, so a second change of owner during one pause can still add three requests. That was
[fixed later](bugs/paused-server-owner-changes.md).

## Limits

A crashed node that never returns is never known to have stopped. Holding back a permit for it forever would starve
pods one crash at a time, so the holdback ends after 15 minutes and takes at most 4 permits. Both are stated as
assumptions in docs/guarantees.md.

A retired layout was a full member list, which outgrew ZooKeeper's limit at about 300 members. Layouts are [now](supervisor.md)
stored as differences.

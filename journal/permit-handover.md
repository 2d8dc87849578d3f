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
| Split the permits 5 and 5, then switch | None; half rate for 4 s, or 9 s with the present arrival bound | Chosen |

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

## Limits

A crashed node that never returns is never known to have stopped. Holding back a permit for it forever would starve
pods one crash at a time, so the holdback ends after 15 minutes and takes at most 4 permits. Both are stated as
assumptions in docs/guarantees.md.

A retired layout is a full member list. When hundreds of nodes start at once the view would approach ZooKeeper's 1 MB
limit, and layouts would have to be stored as differences.

# A coordinator that returns with old data

## Problem

A write is committed once two of three coordinators have it. If one of the two comes back without it and meets the third
before the second is up, they elect a leader that lacks the write. ZooKeeper has a setting for an empty directory,
`db.autocreate=false`. An old copy of a directory looks like any other restart to it.

## Options

| Option | Outcome |
| --- | --- |
| Keep a counter outside the data directory | A restored machine image restores the counter too |
| Vote only after the others have a leader | Deadlocks when all three restart |
| Compare log positions with the others first | Chosen |

The first draft of the comparison only waited until all others were reachable. That is not enough, because the two stale
members can still finish an election before the current one takes part. A stale member now votes only if the stale
voters cannot form a quorum. Positions are exchanged on a fourth port, since ZooKeeper reports its own only while it
serves clients.

The cost is availability: with one of three coordinators down, a restarted second one waits, even if its directory is
intact. It cannot know that it is. `--trust-data-dir` lets an operator say so.

`CoordinatorTest` runs the sequence above with an old and with an empty directory. Both times the pair serves nothing,
and the write is on all three members after the third has returned.

## TLS

ZooKeeper 3.9.6 builds its client context with Netty's defaults, which verify host names from Netty 4.2 on. The cluster
certificate names no host, so a context supplier passes in our own context. That alone failed with "No trust manager
available to authenticate": the server checks a client again after the handshake, against the trust store property.

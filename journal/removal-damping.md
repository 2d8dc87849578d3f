# Keeping an overloaded cluster together

## Problem

Sixty overloaded nodes shrank to seven members and did not recover. Their logs list 196 removals, 186 of them for silence,
although no process had crashed. Collection pauses of 500 to 900 ms were common on the slowest node.

The first guess was that the removal timeout was too short. The logs show a different cause: at the start of the cascade,
the removers were nodes that had just been removed themselves. All members close their connections with a removed node. It
then took all of them for unreachable, and removed each one that stalled for a lease, which did the same in turn.

The code showed a second feedback. A renewal under an outdated view is rejected, so while the view keeps changing a slow
member writes nothing and looks silent.

## Changes

1. A node that is not a member draws no conclusion from its missing connections.
2. The timeouts are multiplied by the number of members that are overdue or were removed in the last 30 s, up to 8.
3. A rejected renewal is followed by a heartbeat that grants no lease.
4. A rejoin waits 5 s for each earlier removal of that node in two minutes.

Removing nobody once a fifth of the members is silent was rejected: after the loss of a rack, its pods would never be served.

Removals among 30 nodes on the simulated clock (`RemovalDampingTest`, one seed, all four changes together):

| Scenario | Before | After |
| --- | --- | --- |
| One node is partitioned while all stall for up to 1 s, for 33 s | 40 | 1 |
| All stall for up to 2.5 s, with coordinator delays of up to 200 ms, for 33 s | 75 | 1 |
| One node is partitioned for 5 s in every 6, for two minutes | 19 | 7 |

The price is a slower failover when many nodes really fail: up to 4.8 s to remove killed ones, 12 s for silent ones.

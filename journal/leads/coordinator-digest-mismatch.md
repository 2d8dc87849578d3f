# A returning coordinator logs a digest mismatch

**It is harmless while the coordinator catches up.** In [the zone run](../zones-at-full-size.md#the-zone) at 97f8f3a0, the leader was cut off for 35 s. On its return, ZooKeeper logged
`First digest mismatch` for a transaction on the members' nodes. That run's logs and data are gone, so what follows is from a reproduction. Its late return was [a bug](../bugs/coordinator-rejoins-late.md).

**Cause,** from the source of ZooKeeper 3.9.6. A former leader has logged writes that no other member has. The new leader does not truncate a log across epochs, so it sends a snapshot, which it
serializes while it applies further writes. The snapshot thus already has some of the transactions that follow it. While the follower replays those, its tree is ahead of the digest that each carries.
A snapshot on disk names the transaction up to which that comparison is suspended. One that `LearnerHandler` sends does not. A heartbeat is the most frequent write, so it is usually the first to mismatch.

**Evidence.** `operator-coordinator-returns-under-writes` cuts off the leader under up to 1,000 writes a second, shaped like heartbeats and ledgers, on 3,000 znodes. ZooKeeper compares the digest after every transaction.

| Build | Returns | With mismatches | Mismatches per such return | Later ones | Znodes that differed at the end, by data or `Stat` |
| --- | --- | --- | --- | --- | --- |
| df5edb0a, three runs | 23 | 23 | 6-64 | 0 | 0 |
| With `ReconnectingElection`, two runs | 30 | 28 | 1-69 | 0 | 0 |

Only the returning member counted any. In one round of the second build, all three briefly stopped serving 3 s after the return. A build was starting on the same four cores, and the logs were not kept. The next 22 rounds did not repeat it.

**What remains.** A real divergence is still only logged; [one cause](../bugs/coordinator-snapshot-race.md) was fixed in 0.3.0. ZooKeeper logs this message once for each tree that it loads, and further mismatches as warnings,
which ltq does not print. So after a harmless mismatch, a real one shows only in `zk_digest_mismatches_count`, which the script reads with ZooKeeper's command `mntr`.

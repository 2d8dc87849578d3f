# A returning coordinator logged a digest mismatch

Not investigated. In [the zone run](../zones-at-full-size.md#the-zone) at 97f8f3a0, the leading coordinator was cut off for 35 s. It rejoined as a follower 26 s after the network had returned,
and ZooKeeper logged `First digest mismatch` for a transaction on the members' nodes while it caught up. It then served, and the record verified.

That message means that its tree differed from the leader's at that transaction. It is not known whether the difference lasted, or came from replaying over a snapshot that was taken during writes.
To find out, cut off a leader under load, and compare all coordinators' digests after its return. The 26 s are unexplained too.

# Processes that were not members stored and deleted logs

Found by independent tests of storage, faults and operator procedures, run by models. Scripts: `storage-refused-nodes-store-logs`,
`storage-refused-node-deletes-logs`, `operator-duplicate-node-id`, `faults-split-blocks-all-logs`.

**How it showed.** Nodes that the cluster refused took all copies of some logs with them, or deleted logs by their own shorter
retention. A refused duplicate of a node id stopped the real node's bookie. After a partition, new logs went to the removed side.

**Cause.** The log had its own list of nodes, the registrations of the bookies, and a process registered before it tried to join.
A ledger did not record its retention.

**Fix.** `MemberFilter` connects the log to the membership. Only a member starts or registers a bookie, creates ledgers and maintains
them, and only members receive or count as copies. A removed node's copies stay readable. The directory and the port are still checked
before the join. A ledger stores its retention, and a takeover raises that of the target ledger to the source's. A ledger of an
earlier version has none and expires by its maintainer's.

Ledgers were also assigned to maintainers by `String.hashCode()` of the node id. For equal hash codes the order of a set decided,
which differs between processes, so both nodes could leave a ledger to the other. Ties are now broken by the id.

**Cost.** The bookie starts after the join instead of during the warm-up.

**Tests.** `NonMemberTest`, `AssignedLedgersTest`.

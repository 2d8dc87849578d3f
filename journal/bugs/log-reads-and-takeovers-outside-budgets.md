# Log reads and takeovers were outside every memory budget

**Found by** three independent tests (faults, load, values), each run by a model. Scripts: `faults-log-reads-exhaust-heap`,
`load-ended-results-exhaust-heap`, `load-takeovers-exhaust-heap`, `faults-takeover-exceeds-memory`, `values-takeover-needs-more-memory`.

**How it showed.** After one node's crash, the others ran out of heap while they read its logs, or failed queries for good with
`memory_limit_exceeded`.

**Causes.** Up to 32 logs were read and decoded at once, whatever their size. A takeover ignored memory, and the node then failed
its largest queries. A resumed query keeps a second copy of its logged rows, which counted toward its own limit.

**Fix.**
- `LogReadBudget` charges a log while it is read and decoded, until its takeover has an executor. Without room, the call gets 503.
  One log at a time may exceed the budget, in the memory that running queries leave.
- `ResumedQueries`: a takeover needs room for what its log shows. The log of an aggregate shows nothing, so no check in advance
  suffices. If resumed queries overfill the node, the largest is abandoned instead of failed, and the node remembers its size.
  Submitted queries fail only if they overfill the node by themselves.
- The copy of restored rows counts toward the node's total only.

Reserving the largest possible size for each takeover was rejected, since a node would then take over two queries at a time.

**Cost.** Large logs are read one at a time, and a refused read is repeated. A reader fetches 8 entries per round trip instead
of 32. An abandoned query repeats the traversal that it had not pinned.

**Tests.** `TakeoverMemoryTest`, `QueryRoutingTest.answersUnavailableWhileOtherLogsFillTheReadBudget`.

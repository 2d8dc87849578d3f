# A query expired while every resume was refused for lack of room

**Found by** an independent test of the core, run by a model: `faults-refused-takeover-expires`.

**How it showed.** A node crashed while long queries filled the memory of the others. The client kept resuming, got 503, and after
the retention `query_not_found`.

**Cause.** A refusal left no trace in the ledger's metadata, so the ledger was deleted one period after it was closed.

**Fix.** Each refusal for room, by the budget for log reads, the query memory or admission, is a `CapacityException`. After one,
`QueryDirectory` restarts the ledger's period, at most ten times per period. A log that cannot be read still expires, and so do ended
results, whose age comes from their records. The rule was later [extended to every refusal](full-disks-expire-query.md).

**Cost.** The ledger's other logs stay on the disks while such a client retries. A waiting takeover still reserves no memory. That was
rejected, because all nodes would refuse all new queries for as long as the long ones run.

**Tests.** `InterruptedLogTest.renewsRetentionWhileOtherQueriesLeaveNoRoom`, `OutageTest.keepsRenewedLedgerWithoutLoweringAgeOfItsLogs`.

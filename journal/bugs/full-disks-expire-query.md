# A query expired while two of three disks were full

**Found by** an independent test of the operator's tools, run by a model: `operator-two-full-disks-expire-query`. Another found by reading that
a stranger's calls could renew a ledger. `operator-exhausted-disks-expire-query` was written with the fix, for disks without a free byte.

**Symptom.** A client that kept resuming got 503, since one writable node cannot start a ledger, and after the retention 404.

**Cause.** A full disk is no [outage](outage-counts-toward-retention.md), because expiry may be what frees it. Only a refusal for memory
[renewed a ledger](refused-takeover-expires.md), and it did so before the caller or the query's state was known.

**Fix.**

- Every `unavailable` from the search of a log asks for a renewal. If one is due, a single thread reads the log without a fence, and renews the
  ledger if the first record names the caller and the last has no ending.
- A log that is unreadable while one of its bookies is stopped is renewed without that test, and its ended results do not age. A lost log still expires.
- A node that cannot write logs still reads them, so ended results can be downloaded.
- A stopped bookie deletes each entry log whose ledgers have expired. It used to delete all or nothing, so one renewed ledger would have kept the disk full.

| Option | Why not |
| --- | --- |
| Count a full disk as an outage | Logs that have filled it would stay for a day |
| Do so only if deleting all logs would not free it | That holds on almost no busy node, whose logs exceed the reserve |

**Cost.** If the renewed ledgers alone fill the disks, the cluster refuses queries until those clients give up or an operator adds space.
While a log is unreadable, anyone who has its id can renew it. Each renewal reads the log once.

**What remains** (by reading). An ended result keeps aging while its read is refused for memory.

**Tests.** `InterruptedLogTest`, `OutageTest.keepsRenewedLogFromAgingWhileItsBookieIsStopped`, `expiresLedgerWhoseRecordsDoNotJustifyARenewal`
and `StorageFailureTest.freesEntryLogsOfExpiredLedgersWhileAnotherLedgerRemains`. The assertion that an unreadable log expires moved from
`InterruptedLogTest` to `OutageTest.expiresLostLogDespiteRenewals`, since the store now decides that.

# Copies were assumed, so a node was called safe to stop when it was not

Found by independent tests of storage and operator procedures, run by models. Scripts: `operator-safe-to-stop-incomplete-copy`,
`storage-hung-disk-counts-as-copy`.

**How it showed.** After a stop that `--safe-to-stop` had allowed, a query could not be resumed, or the cluster accepted none.

**Cause.** Every registered bookie of an ensemble counted as a copy, also one that had missed entries or whose disk hung.

**Fix.** For each ledger that repair has not verified, the status asks the bookies for their entries (`CopyInspector`). Each node syncs
its journal twice a second, and registers as stalled when a sync has been pending for 10 s (`SyncProbe`). A stalled bookie gets no
ledgers and is no copy. The registration has its own thread, since a hung disk blocks the supervisor's.

**Cost.** Two syncs a second per node, and up to six requests per unverified ledger for a status. A hang is unnoticed for its first 10 s.

**Tests.** `LogMoveTest.doesNotCountCopyWithGap`, `SyncProbeTest`.

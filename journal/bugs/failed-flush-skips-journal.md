# A failed flush discarded synced entries, and the damaged copy counted as complete

Found by independent tests of storage and operator procedures, run by models. Scripts: `operator-full-disk-loses-synced-rows`,
`storage-full-disk-copy-counts-as-complete`.

**How it showed.** After the disks had been full for 40 s, an ended query had lost all three copies. With one full disk, the copy had
an index without entries, and repair marked it as verified.

**Cause.** BookKeeper clears its dirty flag before it flushes. After a failed flush, the flush of the shutdown did nothing, succeeded,
and moved the journal's replay mark past the lost entries. Repair trusted a listing that came from the index alone.

**Fix.** In `ReplayCheckingStorage`, no flush succeeds after a failed write, and the bookie is restarted. The flush of a shutdown is
always refused, because BookKeeper also shuts down after write errors that the storage never sees. For the ledgers that existed at
its start, a bookie lists only the entries that it has read with a valid digest, so repair copies the others again.

**Cost.** Every start replays the journal from the last checkpoint, and reads each stored entry once. Reading every ledger when it is
closed was rejected: it adds a read for each write, and files are damaged by failures, which a restart follows.

**Tests.** `StorageFailureTest.replaysJournalAfterFailedFlush` and `restoresEntriesThatOnlyTheIndexHas`.

# A bookie that had stopped on a full disk never started again

Found by an independent test of operator procedures, run by a model. Scripts: `operator-full-disk-never-freed`,
`operator-failed-bookie-start-keeps-port`.

**How it showed.** Disks that the logs had filled stayed full, with private rows, long after the retention. After a lack of inodes,
each start failed with "Address already in use".

**Cause.** Only a running bookie deletes files, and a bookie needs space to start. A start that failed after binding released nothing.

**Fix.** A bookie that cannot start gets no new ledgers, so its ledgers all expire. Once none lists it, the supervisor deletes its storage
and starts it under a new identity. That also recovers from a journal that cannot be replayed. A failed start releases the port,
the threads and the files.

The first version of this fix freed one disk of three. A writer closed its current ledger only after creating the next, which the full
disks prevented. It now closes a ledger that is due in any case.

**Cost.** The space returns all at once, with the last ledger. Time on full disks counts toward retention although nothing can be
resumed in it, since expiry is what frees them.

**Tests.** `StorageFailureTest.freesFullDiskOnceItsLedgersHaveExpired` and `startsEmptyOnceLedgersOfUnreadableJournalHaveExpired`,
`expiresCurrentLedgerThatCannotBeReplaced`, `EmbeddedBookieTest`.

# A query expired while one node was down and another was low on space

**Found by** an independent test of the operator's tools, run by a model: `operator-low-disk-crash-expires-results`.

**Symptom.** A client that kept resuming got 503, since one writable node cannot start a ledger, and after the retention 404.

**Cause.** [The detection of outages](outage-counts-toward-retention.md) never counts a full disk, because expiry may be what frees it. It therefore saw two running nodes.

**Fix.** A ledger also has an outage if too few nodes are writable, and the return of its own missing bookies or writer would change that.
Counting every missing node was rejected: one that was removed long ago would keep full disks from being freed for a day.

**Cost.** If logs have filled a disk and another node crashes, the earlier ledgers stay until a second node is writable.

Two full disks without a missing node have [a fix of their own](full-disks-expire-query.md).

**Test.** `OutageDetectorTest.awaitsMissingNodeThatWouldCompleteAWriteQuorum`.

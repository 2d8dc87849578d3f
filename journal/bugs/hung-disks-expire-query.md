# A running query was deleted while two disks hung

**Found by** an independent test of the fixes, run by a model: `storage-hung-disks-expire-query`.

**Symptom.** When two of three disks hung for longer than the retention, a client that kept resuming got 404.

**Cause.** [The detection of outages](outage-counts-toward-retention.md) counted a node with a hung disk as running.

**Fix.** It counts as missing. A full disk fails its syncs instead of hanging, so its ledgers still expire.

**Test.** `OutageDetectorTest`.

# An old directory of the only coordinator revived a superseded log, and a damaged marker stopped a node

Found by an independent test of storage, run by a model. Scripts: `storage-old-coordinator-repeats-rows`, `storage-damaged-file-stops-node`.

**How it showed.** After the coordinator's directory was restored from before a takeover, a resume repeated rows and was labelled
`complete`. A node whose `disk-identity` was zeroed exited at every start.

**Cause.** The claim was lost, so the id resolved to the earlier log. A disk's marker could be any distance ahead of the coordinators'
record, because it also advanced while they were down. It had no checksum, so damage looked like another node's name.

**Fix.** The marker advances only after the previous number was confirmed, so a lead above 1 proves that the coordinators lost writes.
The node then deletes every ledger that lists its disk, and those queries get `query_not_found`. The marker has a checksum. One without
it, whether damaged or from an earlier version, proves no lead, and is another node's only if the coordinators know that node.

**Cost.** Such a restore loses all results from before it. A restore that undoes less than about a second, or whose takeovers involved
only bookies that have not started again, is not detected.

**Tests.** `StorageFailureTest.refusesLogsOfCoordinatorWithOldDirectory`, `startsEmptyWithZeroedMarker`, `keepsDataWithMarkerOfEarlierVersion`.

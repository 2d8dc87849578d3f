# One long query kept a shared ledger from repair and deletion

Found by independent tests of faults and guards, run by models. Scripts: `faults-open-ledger-not-repaired`,
`guards-expired-rows-stay-on-disk`, `operator-safe-to-stop-incomplete-copy`.

**How it showed.** Two node failures 45 s apart blocked running and ended queries. Another user's expired rows stayed on the disks for up to an hour.

**Cause.** Only closed ledgers are repaired and deleted, and a ledger closed with its last query.

| Option | Outcome |
| --- | --- |
| Repair open ledgers | Leaves the expired rows, and races with the writer's own ensemble changes |
| Continue the log in the next ledger, with a pointer back | The old ledger is still needed |
| Abandon the query, and let its client resume it | Cuts the stream and repeats the traversal without any fault |
| Copy the log to the next shared ledger | Copies it again every 15 s |
| Copy the log to a ledger of its own | Chosen |

**Fix.** `LogMover` moves a log that is 30 s old and shares its ledger with closed logs, or is 15 s old and lacks a copy. A move is a
takeover by the writer itself, with the same compare-and-set of the claim, so the stored formats are unchanged. If that write fails or its
outcome is unknown, the query is abandoned; both slots then have the same records. A bookie also compacts an entry log that a long query
keeps beyond the retention. Compacting every partly expired entry log was rejected: the rewritten entries would make the next one partly expired.

**Cost.** A long query's log is written twice, and once more per lost copy. Its rows wait during the copy.

**Tests.** `LogMoveTest`, `StorageFailureTest.erasesExpiredRecordsFromEntryLogThatLongQueryKeeps`.

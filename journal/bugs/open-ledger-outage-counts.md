# The start of an outage counted toward the retention

**Found by** an independent test of the fixes, run by a model: `storage-open-ledger-outage-counts`. The last row below was one of its leads.

**Symptom.** Two of three nodes crashed just after a query's end. With a retention of 20 s, its result had expired when they returned.

| Cause | Fix |
| --- | --- |
| [Outages](outage-counts-toward-retention.md) were not recorded for open ledgers, and a crashed writer's stays open for 21 s | They are recorded while too few of its bookies run to read it. One missing bookie counts only during a recovery |
| A crash is noticed after 6 s, and a hung disk after 10 s | An outage that makes a ledger unreadable is dated back by 12 s |
| An outage ended at each change of the ledger's state, and began again at the next poll | It continues |
| The cluster clock ran while all nodes were importing keys, for up to 30 s | A node advances it only after its import |

**Cost.** After an outage, results stay up to 12 s longer. An open ledger's outage also extends the queries that end in it afterwards.

**Not changed.** Time in which full disks keep all nodes unready still counts, because expiry is what frees them.

**Tests.** `OutageTest.recordsOutageOfOpenLedgerFromBeforeItsDetection`, `clockStandsStillUntilANodeServes`, `OutageDetectorTest.needsEveryBookieOnlyForARecovery`.

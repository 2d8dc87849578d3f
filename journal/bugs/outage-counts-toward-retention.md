# Queries expired while the cluster could not serve them

Found by independent tests of faults and storage and by a code review, all run by models. Scripts: `faults-outage-expires-query`,
`review-suspended-node-expires-results`, and the deletion in `storage-two-crashes-one-return`.

**How it showed.** A client that never stopped resuming got `query_not_found` after an outage of the coordinators, or while its ledger
awaited a crashed node. After one suspension of a machine, new results expired early.

| Cause | Fix |
| --- | --- |
| The cluster clock added the whole outage when the coordinators returned | It adds at most 3 s per reading |
| An interrupted query expired by its last record and `timeoutMs`, which ignores extended deadlines | It expires with its ledger |
| A ledger expired while it awaited a node | The ledger records such outages, which postpone its deletion and are subtracted from the age of its logs |
| An executor timed its ended queries on its own clock | After it was unready, it takes their age from the logs |
| A node's clock offset could only fall | A reading that contradicts the offset replaces it |

**Cost.** Results stay longer on the disks. A node that never returns would keep them forever, so a ledger awaits it for one day at most.
A record written between a machine's suspension and its next reading of the clock, within a second, is still dated too early.

**Tests.** `OutageTest`, `QueryRoutingTest.resumesAnInterruptedQueryForAsLongAsItsLogExists` and `takesTheAgeOfAnEndedQueryFromItsLogAfterAnOutage`.

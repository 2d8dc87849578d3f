# A node's own work delayed responses and counted against readers

**Found by** reading, in a code review and an independent test of the server, run by models. Shown in unit tests only.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A fast `/sparql` reader could be closed as slow | The time in which the node counted or grouped the result, and sent nothing, was part of the reader's speed | The measurement starts at the first byte |
| The first page of millions of rows stalled all calls on an API loop. A copy of the sort took 3 s for 4 million random ranks on a loaded machine | `sortOffsets` ran on that loop, under the lock of the rows | Beyond 10,000 rows it runs on a worker, once, without that lock |

**Cost.** A response cannot be closed for room before its first byte.

**Tests.** `ResponseBudgetTest.measuresReaderOnlyFromFirstByte`, `QueryViewsTest`.

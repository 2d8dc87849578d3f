# One node's options shortened the retention and the copies of other nodes' logs

**Found by** reading, in independent tests of the query log and of the operator's tools, run by models. The tests below showed each.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `--retention` was lowered, earlier results got 404 although their ledgers were kept | The reading node applied its own value | It applies the ledger's if that is longer |
| A node with `--log-copies 2` reduced other nodes' ledgers to two copies. With 1, its repairs failed | The repair took the maintainer's value as the size of the ensemble | It never reduces an ensemble |

**Cost.** Lowering `--retention` does not hide earlier results.

**Tests.** `QueryRoutingTest.servesAResultForTheRetentionUnderWhichItWasAccepted`, `NonMemberTest.keepsLogsForRetentionUnderWhichTheyWereAccepted`, `MixedCopyCountTest`.

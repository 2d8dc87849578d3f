# A query kept running on a fenced ledger

Found by an independent test of faults, run by a model. Scripts: `faults-fenced-query-lost`, `faults-stale-executor`.

**How it showed.** After a short pause of its node, a query whose rows wait for the end streamed progress until its ledger was deleted,
and was then lost. A former executor kept fetching for a query that another node had cancelled.

**Cause.** A failed ledger failed only the pending appends, and these queries had none.

**Fix.** A failed ledger notifies all its open logs (`QueryLog.addFailureListener`), and their queries are abandoned. The writer reads the
ledger's state every second, which bounds the delay. The client's resume takes the query over.

**Cost.** None beyond the takeover, which the next append would have caused.

**Tests.** `LogMoveTest.reportsFenceToIdleLog`, `RecoveryTest.abandonsQueryWhoseLogFailsWhileNoAppendIsPending`.

# A short pause moved long queries to two copies

**Found by** an independent test of the fixes, run by a model: `storage-move-to-two-copies-stalls-rows`. A regression of [the moves](long-query-keeps-ledger-open.md).

**Symptom.** After one of three nodes had paused, the hang of another stopped a query's rows for 11 s instead of 1 s.

**Cause.** The log moved while the first node was absent, to a ledger without it, whose appends need both remaining nodes.

**Fix.** A log moves for a lacking copy only if the new ledger would have more.

**Test.** `LogMoveTest.keepsLedgerIfANewOneWouldHaveNoMoreCopies`.

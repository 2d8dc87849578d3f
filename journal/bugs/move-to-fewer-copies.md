# A short pause moved long queries to two copies

**Found by** an independent test of the fixes, run by a model: `storage-move-to-two-copies-stalls-rows`. A regression of [the moves](long-query-keeps-ledger-open.md).

**Symptom.** After one of three nodes had paused, the hang of another stopped a query's rows for 11 s instead of 1 s.

**Cause.** The log moved while the first node was absent, to a ledger without it, whose appends need both remaining nodes.

**Fix.** A log moves for a lacking copy only if the new ledger would have more, which is checked directly before each move. A log
that moves to two copies for another reason [soon gets its third](two-copy-log-blocks-resume.md).

**Failed attempt.** The first fix read that number before the inspection, which waits 2 s for the paused node. The node was removed meanwhile.

**Tests.** `LogMoveTest.keepsLedgerIfANewOneWouldHaveNoMoreCopies` and `keepsLedgerIfANodeIsRemovedDuringTheInspection`.

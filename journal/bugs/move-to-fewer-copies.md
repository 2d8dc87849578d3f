# A short pause moves long queries to two copies (open)

**Found by** an independent test of the fixes, run by a model: `storage-move-to-two-copies-stalls-rows`. A regression of [the moves](long-query-keeps-ledger-open.md).

**Symptom.** After one of three nodes had paused, the hang of another stopped a query's rows for 11 s instead of 1 s.

**Cause.** The log moved while the first node was absent, to a ledger without it, whose appends need both remaining nodes.

**Partial fix.** A log moves for a lacking copy only if the new ledger would have more. The script still fails, because
`LogMover.lacksCopy` reads that number before its inspection, which waits 2 s for the paused node.

**Tried, not merged.** Reading `getNewEnsembleSize()` after the inspection passed the script in 2 of 2 runs. It has no unit test yet.

**Test.** `LogMoveTest.keepsLedgerIfANewOneWouldHaveNoMoreCopies` covers the partial fix.

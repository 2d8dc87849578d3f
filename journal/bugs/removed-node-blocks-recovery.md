# After the removal of a node, a restart left unfinished queries unavailable

**Found by** an independent test of the operator's tools, run by a model: `operator-removed-node-blocks-restart`.

**Symptom.** A node was removed as documented. Within 15 s another node crashed, or all processes were restarted. Resumes got 503 for a day, and no holder of the log was safe to stop.

**Cause.** The open ledger still listed the removed bookie. A restarted bookie denies an entry only after it has
[compared its copy with all others](../query-log-disk-faults.md#copies-that-pass-as-current), and the removed one never answered.

**Fix.** A node that stops in order writes into each unclosed ledger the last entry that its bookie has received. A comparison uses that number instead of asking the
bookie. The bookie withdraws it before it starts again, by the same compare-and-set that tells it whether the ledger is fenced.
Keeping the bookie until all logs have left it was rejected: that takes 15 s or more, and on three nodes they have nowhere to go.

**Cost.** A stop reads the metadata of all ledgers, and a start and a stop each write that of the node's unclosed ledgers. The attribute is new, and earlier data needs no migration.

**What remains.** The wait is unchanged if the node stops without coordinators, or if it had restarted and then received no entry of the ledger.

**Tests.** `UndetectedOldDiskTest.doesNotWaitForNodeThatStoppedInOrder`, `waitsForOnlyCopyOnNodeThatStoppedInOrder` and `withdrawsRecordOfStopAtNextStart`.

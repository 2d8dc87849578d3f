# A query that was accepted during a restart took 13 s to resume

**Found by** an independent test of the core, run by a model: `faults-two-copy-log-blocks-resume`.

**Symptom.** A query was accepted while one of three nodes was down. After that node's return its executor hung, and the resume took 13 s instead of 3 s.

**Cause.** Its ledger had two bookies. Appends and the recovery need both, and replace a hung one only after the timeout of 10 s. The log got a third copy only at an age of 15 s.

**Fix.** A log whose ledger has fewer bookies than a new one would is moved at an age of 2 s. After a failed move it waits 15 s as before, since its rows wait during each attempt.

| Option | Why not |
| --- | --- |
| A shorter timeout in recoveries | BookKeeper has one per client. A second client has cold connections when it is needed, and appends would still wait |
| Fail the requests to a removed node | Without a spare bookie that fails the ledger, which now outlasts a stall of two nodes |

**Cost.** When a node returns, the logs of queries that run for more than 2 s are written again, one at a time.

**A hang before the move** still cost 10 s: `faults-two-copy-log-hang-before-move`. A recovery now fails its adds to a bookie that is no healthy member at once,
so BookKeeper replaces that bookie. Unlike the second option above, this leaves a writer's appends alone, and a recovery that finds no spare is just repeated.
`LedgerRecovery` needs classes that BookKeeper does not export, so an upgrade of that library must check it.

**What remains.** Before the move, a running query's appends wait 10 s if the other holder hangs: `faults-two-copy-log-stalls-rows`.

**Tests.** `LogMoveTest.addsThirdCopySoonAfterItsNodeHasReturned`, `TakeoverTest.recoversTwoCopyLedgerWithoutWritingToRemovedNode`.

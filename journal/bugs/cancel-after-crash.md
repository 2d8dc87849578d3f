# Cancelling a query after its node's crash failed it

**Found by** an independent test of the core, run by a model: `faults-cancel-after-crash-fails-query`.

**Symptom.** A query had sent all its rows. After a crash and a `DELETE`, it was `failed`, and the rows had no manifest.

**Cause.** A takeover evaluates the pinned documents again, and the small allowance of a cancelled evaluation applied to that too.

**Fix.** A cancellation takes effect once the restoration has ended. `timeoutMs` [still bounds it](slow-restoration-fails-query.md), from the last logged row on.

**Test.** `RecoveryTest.cancelsInterruptedQueryAfterRepeatingItsLongEvaluation`.

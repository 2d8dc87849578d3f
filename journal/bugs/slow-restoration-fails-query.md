# A takeover failed a query whose restoration was slow

**Found by** reading, in an independent test of the core, run by a model. Shown in a unit test only.

**Symptom.** A resumed query failed with `cpu_limit_exceeded` if evaluating its pinned documents took longer than `timeoutMs`,
as on a colder node, or after two executors had each used most of the timeout.

**Cause.** The timer for runaway evaluations ran during the restoration, which only repeats earlier work.

**Fix.** The timers start when the restoration ends. The CPU limit of 30 s still bounds it.

**Cost.** A runaway query that is taken over, or cancelled after a crash, can compute for 30 s instead of `timeoutMs`.

**Test.** `RecoveryTest.restoresQueryMoreSlowlyThanItsTimeout`.

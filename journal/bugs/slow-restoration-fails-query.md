# A takeover failed a query whose restoration was slow

**Found by** reading, in an independent test of the core, run by a model. Shown in a unit test only.

**Symptom.** A resumed query failed with `cpu_limit_exceeded` if evaluating its pinned documents took longer than `timeoutMs`,
as on a colder node, or after two executors had each used most of the timeout.

**Cause.** The timer for runaway evaluations ran during the restoration, which only repeats earlier work.

**Fix.** The timers start once the logged rows are derived again. Until then the CPU limit of 30 s applies. The first attempt exempted the whole
restoration, so a runaway query outlived its cancellation by 30 s, as an independent test of the fixes showed with `faults-cancel-ignored-after-takeover`.

**Remaining.** The evaluation after the last logged row must fit into `timeoutMs` on the new node. A runaway evaluation that precedes a logged row
there runs until the CPU limit.

**Tests.** `RecoveryTest.restoresQueryMoreSlowlyThanItsTimeout`, and that script.

# A takeover replayed results that the old deadline had caused

**Found by** reading, in an independent test of the core, run by a model. Not reproduced on real processes.

**Symptom.** A resumed query could be partial, or fail `required`, for a `pod_unavailable` or an `anonymous_copy` that its new deadline would have avoided.

**Cause.** `RetainedSession` dropped only `pod_rate_limit`, although the deadline causes all three.

**Fix.** It drops all three, so the successor requests them again.

**Cost.** Those requests wait for their pods again.

**Test.** `ResultReplayTest.replaysNoResultThatTheOldDeadlineCaused`.

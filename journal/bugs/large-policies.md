# A large policy paused fetching, or could not be stored

**Found by** a code review and an independent test, both run by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 5,000 pod patterns paused fetching for 7 s. 100,000 had not compiled after nine minutes | `PodLocator` matched each named origin against all patterns | It matches the origin's own patterns and those with a host wildcard |
| By reading: the coordinator closes the session of a node that writes a view of over 1 MiB | No policy's size was checked, and a view has up to three | A new policy of over 256 KiB after compression gets `invalid_request` |

**What remains.** Each named origin is still matched against all wildcard patterns: with 10,000 of each, a change took 6.9 s. A policy in the start options has no size check.

**Tests.** `PodLocatorTest.compilesOneHundredThousandNamedOrigins`, `ZooKeeperMembershipTest.nodesJoinChangePolicyLeaveAndCrash`.

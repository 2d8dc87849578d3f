# A large policy paused fetching, or could not be stored

**Found by** a code review and an independent test, both run by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 5,000 pod patterns paused fetching for 7 s. 100,000 had not compiled after nine minutes | `PodLocator` matched each named origin against all patterns | It matches the origin's own patterns and those with a host wildcard |
| By reading: the coordinator closes the session of a node that writes a view of over 1 MiB | No policy's size was checked, and a view has up to three | A new policy of over 256 KiB after compression gets `invalid_request` |
| With 10,000 named and 10,000 wildcard origins, a change took 6.9 s | Each named origin, and each URL of another origin, was matched against all wildcards | `WildcardIndex` searches the sorted patterns |
| By reading: the same limit did not apply to the start options | Only a change was checked | Such a node does not start |

**Tests.** `PodLocatorTest.compilesOneHundredThousandNamedOrigins` and `compilesOneHundredThousandNamedAndWildcardOrigins`, `WildcardIndexTest`,
`ZooKeeperMembershipTest.nodesJoinChangePolicyLeaveAndCrash` and `refusesOversizedStartupPolicy`.

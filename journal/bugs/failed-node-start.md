# A starting node exited too late, or too early

**Found by** reading, in independent tests of the core and of the operator's tools, run by models. The tests below showed each.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A node with an occupied port or a wrong TLS key joined, took pods and then exited like a crashed one, at every restart | Both were first used after the join | Both are checked first |
| A node exited if the coordinators failed just after it had connected | The start of the query log gave up after one session timeout | It is repeated until they answer |

**Not changed.** SIGTERM between the join and the end of the start acts as a crash. The node has accepted no query by then.

**Tests.** `NodeStartTest.exitsBeforeItJoinsIfItsPortIsInUse`, `StartTest`.

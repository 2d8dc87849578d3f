# Calls were forwarded to a writer that could not serve them

**Found by** independent tests of faults and storage and a code review, run by models: `faults-one-way-partition-blocks-resume`, `storage-slow-node-blocks-resume`, `review-resume-held-beyond-limit`, `review-key-refused-while-executor-drains`.

**Symptom.** Resumes got 503 on every node, or no response, for as long as the query's former executor was a member but slow, draining or unable to write its log. A paused coordinator held a resume for almost 5 s.

**Cause.** Membership alone decided who serves a query. A lookup had no timeout. A repeated key was looked up only after `busy`.

**Fix.** A node that is not ready and does not have the query in memory answers a forwarded call with the header `Ltq-Released-Query`, and the forwarding node recovers the log itself. Only an unready writer does so, because a recovery fences the ledger if the log's close is not yet visible. After a failed write, a node stays unready until a probe record is stored, since registered bookies need not be reachable. Each lookup ends with 503 after the 3 s that the manual states, while its takeover goes on. An unready node looks a key up before it refuses.

**Tests.** `QueryRoutingTest.takesOverAQueryThatAnUnreadyMemberAbandoned` and `answersUnavailableWhileTheLogDoesNotRespond`, `IdempotencyTest.replaysQueryOfDrainingNode`. CI runs `faults-one-way-partition-blocks-resume`, which still failed without the probe.

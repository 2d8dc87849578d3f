# A paused server can hold a query until its deadline (open)

**Found by** simulation seeds 270 and 276, the only failures among seeds 200-999 at 9a765811. It is a regression of [the fix for idle connections](idle-connections-starve-server.md): with 919968f9 reverted, all 800 pass. It has not been shown on real processes.

**Symptom.** A pod server pauses for 8-10 s. A query ends at its deadline of 10 s, and skips documents of a healthy server. In seed 276, their links came from a document of the paused server, whose request had outlasted its timeout.

**Cause.** Probably `AcceptProbe`, which postpones the timeouts of first requests for as long as the pool has an idle connection. A paused server's kernel still completes handshakes, so the pool can keep getting new ones.

**Not yet tried.** Postponing only when an idle connection that the server has answered is closed, since only that frees a worker.

**Test.** `ClusterSimulationTest.keepsPromises` with `-Dltq.firstSeed=270 -Dltq.seedCount=7`, which CI does not run.

# A change of owner at a paused server used up a query's deadline

- **Found by** simulation seeds 270 and 276, the only failures among seeds 200-999 at 9a765811. It was not shown on real processes.
- **Symptom:** a pod server paused for 8-10 s. A query ended at its deadline of 10 s, and skipped documents of a healthy server.
- **Cause:** in both seeds, the pod of the query's seed changed its owner during the pause. The new owner
  [held the request](paused-server-owner-changes.md) for 7.4 and 5.4 s. Up to 4.9 s of such a wait do not count toward the fetch
  timeout, but they counted toward the deadline. The response came just before it.
- **Wrong suspect:** the seeds passed with 919968f9 reverted, which pointed to `AcceptProbe`. A trace of the requests showed that the
  paused server speaks HTTP/2, to which that class does not apply. Its probes had only changed the simulation's random numbers.
- **Fix:** the part of the hold that does not count toward the fetch timeout extends the deadline, like a wait for a connection.
- **Cost:** for two minutes after a change of owner, a query that meets a paused server can run that much longer. The first version also
  [delayed queries at a hung server](silent-server-extends-deadline.md).
- **Test:** `PoolDelayTest.extendsDeadlineWhileRequestWaitsBehindThoseOfAFormerOwner`. Both seeds pass, which is weaker evidence, since
  the fix changes their random numbers too.
- **Runs:** all of `ClusterSimulationTest` and seeds 200-999 passed with this fix. They passed again with the later ones for
  [idle connections](idle-connections-starve-server.md), [routes](node-without-route.md), [pauses](node-pause-prolongs-retry-after.md) and [hung pods](hung-pod-skips-neighbors.md). On a busy machine,
  800 seeds exceed the test's timeout of 10 minutes, so that run called `ClusterSimulation.runSeed` directly.

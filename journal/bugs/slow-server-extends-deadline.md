# A slow pod server extended `timeoutMs`, and the cluster was blamed

- **Found by** an independent test with Community Solid Server, run by a model. Script: `fixes-slow-server-extends-deadline`.
- **Symptom:** on an idle cluster, a query with a timeout of 5 s took 26.6 s against a server that blocks its event loop for 30 ms per request.
- **Cause:** three waits counted as the engine's although the server caused them: any wait for a connection to a server that still
  responded, the wait in its accept queue, and, after a change of owner, the first 3.2 s of its silence.
- **Fix:** a wait for a connection counts only while other origins exhaust the node's connection limit. The other two never count. The same
  query takes 5.1 s, with a delay of 0. A fetch timeout still excludes these waits.
- **Cost:** that query has 151 rows instead of 489, as its `timeoutMs` asks.
- **Not changed:** a query that waits for an engine fault and for a slow server at the same time is extended for the fault. Otherwise one
  stalled pod, which nearly every homepage has, would cancel the extension that a failover needs.
- **Tests:** `PoolDelayTest.extendsNoDeadlineForServerThatBlocksItsEventLoop`. `extendsDeadlineWhileRequestWaitsBehindThoseOfAFormerOwner` had
  asserted the third wait, and now asserts that the delay lies after the server's reaction.
- **The simulation's checker changed.** In seed 67, the server of a query's seed was cut off for 9.4 s of its 10. The seed was read just before the deadline, so its links to a
  working server were skipped as `deadline`, which the checker blamed on the engine. It now accepts that reason below a document that was requested within a second after an
  outage of its own server, if the outage took at least 7 s of the query and no node had a fault during it. The last and the first condition come from an independent review by a model.

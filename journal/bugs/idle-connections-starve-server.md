# Idle connections kept a pod server from accepting the others

- **Found by** an independent test of the core, run by a model. Script: `load-idle-connections-starve-server`.
- **Symptom:** one query read 200 pods behind Apache's prefork module with 150 workers, and listed 50 as `timeout`.
- **Cause:** 50 plain HTTP/1.1 connections waited in the accept queue with their requests, while 150 idle ones held the workers.
  [`AcceptQueueMonitor`](../http-congestion.md#a-server-at-its-connection-limit) needs 32 waiting connections in one pool, and later traffic.
- **Fix:** when a connection's first request has had no response for 500 ms, `AcceptProbe` starts a read probe. If the server's kernel
  connects it and its process does not react for 400 ms plus two handshakes, the pool closes the connections that have been idle for 500 ms, until
  the probe ends. While it holds an idle one, the timeouts of its unanswered first requests are postponed. Admission and the limit on attempts are unchanged.
- **Failed attempt:** the first version used the entries of `AcceptQueueMonitor`, in which a response clears all earlier requests. Its test
  still lost 4 of 20 documents. A pool writes to its newest connection first, so a burst is not accepted in the order of its requests.
- **Not built:** closing without a probe, which would also postpone the timeouts of stalled pods on a healthy server, and closing all
  idle connections after a second, which would make a long read of one pod connect again every second.
- **Cost:** up to two more connections a second per pool, without a request, while new connections wait for slow pods. A server that hangs
  just after it has responded times out about a second later. Throughput was not measured.
- **Test:** `AcceptQueueTest`.

## Another node's idle connections

- **Found by** an independent test of that fix, run by a model. Script: `load-idle-connections-starve-other-node`.
- **Symptom:** one node's idle connections held all four workers, and another node listed a working pod as `timeout`.
- **Cause:** a pool closed nothing unless one of its own requests waited.
- **Fix:** a pool closes all its HTTP/1.1 connections but the last after 1.5 s without a request, instead of 30 s. That is half the default
  fetch timeout, and longer than a connection waits for its pod's next permit. In the script, the document is read in 1.8 s.
- **Not built:** probes by the pool that holds the connections, which over TLS cost more handshakes than they save, and a message to all
  peers, which would not help other clients of the server.
- **Cost:** a burst after 1.5 s without traffic connects again. HTTP/2 is not affected. [The latency](http1-bursts-reconnect.md) was measured later.
- **What remains:** a request can still time out if its `fetchTimeoutMs` is below 1.5 s plus its response time, if the
  server has no more workers than the nodes have pools for its origins, or if connections that are each used every second hold all workers.
  `load-last-idle-connections-fill-server` shows the second case, with two workers and three nodes. [That case and the cost were removed later](../idle-connections.md). The others follow from reasoning.
- **Test:** `AcceptQueueTest.closesIdleConnectionsThatKeepAnotherClientInTheAcceptQueue`.

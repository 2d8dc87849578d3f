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
  idle connections after a second, which would make every burst connect again.
- **Cost:** up to two more connections a second per pool, without a request, while new connections wait for slow pods. A server that hangs
  just after it has responded times out about a second later. Throughput was not measured.
- **What remains:** a pool closes nothing if none of its own requests waits, so one node's idle connections can still hold all workers
  while another node waits (`load-idle-connections-starve-other-node`). By reasoning, the same holds if the listen backlog has no room for the probe.
- **Test:** `AcceptQueueTest`.

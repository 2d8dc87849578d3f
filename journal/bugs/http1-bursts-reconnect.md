# Bursts to an HTTP/1.1 server connect again

- **Found by** an independent test of the fixes, run by a model. Script: `fixes-http1-bursts-reconnect`, whose verdict needs an idle machine.
- **Symptom:** a query read 600 pods of one TLS server with a round trip of 40 ms, 3 s after the previous query. It opened 420-590 connections and
  took 1.0-1.5 s, against 0.5 s in 0.2.0. With 2,000 pods, a round trip of 100 ms and 100 handshakes a second, it took 5.5-6.8 s against 1.0-1.3 s.
  The machine was heavily loaded. All answers were complete.
- **Cause:** [a fix](idle-connections-starve-server.md#another-nodes-idle-connections) closes a pool's surplus connections after 1.5 s without a request.
- **Fix:** idle connections [stay while the server accepts new ones](../idle-connections.md).
- **Test:** `AcceptQueueTest.keepsIdleConnectionsToServerThatAcceptsOthers`.

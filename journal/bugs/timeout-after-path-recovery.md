# A working pod timed out just after its network had recovered

- **Found by** `ClusterSimulationTest`, in seed 22 of 100 with direct origins. The cause does not depend on that option.
- **Symptom:** a query that began 0.2 s after a server's isolation had ended listed one of its documents as `timeout`.
- **Cause:** the node wrote nothing on its HTTP/2 connection for most of the outage, so TCP kept it. The server had lost a response and
  was waiting seconds for its next retransmission. Its kernel acknowledged the new requests, but its replies waited behind that response,
  and the node took the silence for a paused server.
- **Fix:** a request that times out is repeated on a new connection if the server's host has stopped and resumed acknowledging since the
  connection's last bytes (`SentRequest.mayHaveLostResponse`).
- **Cost:** a server that is paused during such an outage costs one more timeout.
- **Test:** `RouteFaultTest.repeatsRequestThatFollowsALostResponseOnceThePathHasRecovered`.

# Each new owner added three requests to a paused server's buffers

- **Found by** the cluster simulation, whose checker was then loosened to allow it, and shown on real processes by an independent
  test of the storage, run by a model. Script: `storage-paused-pod-owner-changes`.
- **Symptom:** two nodes crashed while a server was paused. When it resumed, some pods read 13 requests at once.
- **Cause:** every successor used the three standby permits beside the first owner's seven unread requests.
- **Fix:** while a former owner's requests may be unread, a new owner writes only after the server's process has reacted: with a
  response in the last 0.5 s, or to a read probe (`HeldExchanges`). A paused server therefore holds one owner's requests. If the
  reaction took over a second, the owner waits another 1.5 s, until those have stopped counting. The checker's limit is 10 again.
- **Not built:** adding up all former owners' requests. A node that has just joined does not know them, and the sum leaves no
  permit for the request that would end the wait.
- **Cost:** for two minutes after a change of owner, the first requests to a quiet origin wait for one more connection and up to 100 ms.
  If its server is silent, they time out 3.2 s later than otherwise. A busy origin pays nothing.
- **What remains, by reasoning:** a successor can still add its three if the pause begins after its probe but before a delayed request of
  the former owner arrives, or if the server resumes in the last second of a second, planned handover and the departing owner had not
  seen it silent.
- **Tests:** `PausedServerTest`, `ClusterSimulationTest`.

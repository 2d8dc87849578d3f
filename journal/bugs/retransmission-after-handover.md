# A former owner retransmitted requests after a handover

- **Found by** `ClusterSimulationTest`, in seed 6 of the route changes, after an unrelated change of timing.
- **Symptom:** a pod got 11 requests in a second. Three came from its former owner, over 4 s after its route had begun to drop packets.
- **Cause:** the successor waits 3 s from the former owner's confirmation of the handover. But that node's kernel could go on
  retransmitting an HTTP/1.1 request for 2.2 s, and the replacement route added up to 2.9 s.
- **Fix:** before a node confirms a handover, it resets each HTTP/1.1 connection whose request belongs to a lost pod and is
  unacknowledged. The request is repeated at the new owner.
- **Cost:** requests written within a round trip before a handover are sent twice, and their connections are replaced.
- **What remains:** an HTTP/2 connection is shared with other pods, so it is reset only when such a request has been unconfirmed for 0.8 s.
- **Test:** `RouteFaultTest.retransmitsNoRequestAfterItsPodWasHandedOver`.

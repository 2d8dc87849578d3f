# A node without a route to the pods kept them

- **Found by** an independent test of the operator's procedures, run by a model. Script: `operator-node-without-route-to-pods`.
- **Symptom:** one of three nodes reached its peers but no pod. A third of 60 working pods stayed `unreachable` in every query.
- **Cause:** membership judged a node only by its lease and its peer connections.
- **Fix:** after a failed connection that no response of any pod follows, a node probes that origin and the last one that worked,
  every 2 s and without a request. If both fail, it names them in its heartbeat, and the members that read it probe them too. Four
  more failures while another member succeeds make it hand over its pods (`RouteFailureDetector`). It keeps probing, and returns
  when it connects or the others no longer do. A server that is down fails for all, so it moves nothing.
- **Failed attempt:** an earlier detector was withdrawn because seed 6 of the route changes in `ClusterSimulationTest` gave a pod 11
  requests in a second. This one did the same, although it waits for longer than those faults last: the change of timing exposed
  [a bug of every handover](retransmission-after-handover.md).
- **Cost:** while a node has no other traffic, it and up to three others each open a connection every 2 s to a server that is down,
  until about 10 s after the last failed request.
- **What remains:** until the handover, the node's pods are listed as failed. A node that reaches some servers but not others keeps
  its pods: otherwise any server could move them by refusing one address. For that reason at most half of the nodes hand over.
- **Test:** `RouteHandoverTest`.

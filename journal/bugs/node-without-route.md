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
- **Test:** `RouteHandoverTest`.

## One server refuses the node

- **Found by** a review of that fix. Script: `faults-one-server-refuses-node`.
- **Symptom:** a firewall rejected one node's connections to one of two servers. After 40 s, a query still listed 8 of 60 working pods as `unreachable`.
- **Cause:** a response of any pod ended the suspicion, so that no server could move pods by refusing one address.
- **Fix:** a second `RouteFailureDetector` probes the origins that a pod pattern names without a wildcard, one at a time. Only a response or a
  connection of the same origin ends its suspicion. The operator chooses those origins, so a user's own server still moves nothing. In the script, queries are complete after 15 s.
- **Not built:** moving only that server's pods. Permits belong to shards, which an origin can share with others, so that needs a second kind of handover.
- **Cost:** the other nodes carry all of that node's pods. While a named server is down, each node that needs it, and three others, probe it
  every 2 s. Such a node reads the heartbeats of those three, and all heartbeats only once one of them has connected.

## A server that is down hid the lost route

- **Found by** an independent test of the core, run by a model. Script: `core-unrouted-node-keeps-pods`.
- **Symptom:** a node had no route since its start, and each query also linked to a server that was down for all. It kept its pods for the whole 55 s.
- **Cause:** the only suspect was the last origin to fail. Whenever that was the stopped server, the other members could not confirm, and the count of probes began again.
- **Fix:** the suspects are the first four origins to fail, and stay until the verdict.
- **Cost:** up to five connections per probe instead of two.
- **Test:** `ConnectionHistoryTest`.

## What remains

Until the handover, the node's pods are listed as failed. Each named server that is down delays it by about 10 to 15 s. At most half of the nodes
hand over, so that no server can drain the cluster. A node keeps its pods if the server that refuses it is not named, or refuses it with an HTTP status.
`faults-unrouted-majority-keeps-pods` shows the limit of half, and `faults-unnamed-servers-refuse-node` the servers that are not named.

// docs/guarantees.md: "A fault inside the cluster is never reported as a pod's failure."
// Trigger: a firewall rejects one node's connections to one of two pod servers. The control has no firewall.
import * as h from './harness.mjs';
import { REFUSED_NODE_WRAPPER, checkHandover, enterNetworkNamespace, listPods, rejectConnections, startValueServer } from './faults-support.mjs';

const POD_COUNT = 30;
const MAX_HANDOVER_MS = 40_000;

enterNetworkNamespace();
await h.runScenario(async () => {
  const origins = [1, 2].map(h.getPodOrigin);
  for (const origin of origins) await startValueServer(origin);
  const cluster = await h.startCluster({ origins });
  const [healthyNode, , refusedNode] = cluster.nodes;

  await h.killMember(refusedNode, 'SIGTERM');
  h.restartMember(refusedNode, [...REFUSED_NODE_WRAPPER, ...refusedNode.command]);
  await h.waitUntilReady(refusedNode);
  if (!h.IS_CONTROL) rejectConnections([origins[0]]);
  return checkHandover(healthyNode, origins.flatMap(origin => listPods(origin, POD_COUNT)), MAX_HANDOVER_MS);
});

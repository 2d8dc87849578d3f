// docs/guarantees.md: "A fault inside the cluster is never reported as a pod's failure."
// Trigger: a firewall rejects the connections of two of three nodes to the only pod server. The control has no firewall.
import * as h from './harness.mjs';
import { checkHandover, enterNetworkNamespace, listPods, rejectConnections, startNodesWithRefusedGroup, startValueServer } from './faults-support.mjs';
import { getOriginOptions } from './operator-support.mjs';

const POD_COUNT = 30;
/** docs/operations/failures.md states a handover after about 15 to 30 s. */
const MAX_HANDOVER_MS = 35_000;

enterNetworkNamespace();
await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  await startValueServer(origin);
  const [healthyNode] = await startNodesWithRefusedGroup(2, getOriginOptions(origin));
  if (!h.IS_CONTROL) rejectConnections([origin]);
  return checkHandover(healthyNode, listPods(origin, POD_COUNT), MAX_HANDOVER_MS);
});

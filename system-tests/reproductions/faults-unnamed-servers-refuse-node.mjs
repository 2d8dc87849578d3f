// docs/guarantees.md: "A fault inside the cluster is never reported as a pod's failure."
// Trigger: a firewall rejects one node's connections to the pod servers that no pod pattern names. The control has no firewall.
import * as h from './harness.mjs';
import { checkHandover, enterNetworkNamespace, listPods, rejectConnections, startNodesWithRefusedGroup, startValueServer } from './faults-support.mjs';
import { getOriginOptions } from './operator-support.mjs';

const POD_COUNT = 30;
/** Each unnamed origin is one pod, and the refused node must own at least one. */
const UNNAMED_ORIGIN_COUNT = 18;
/** docs/operations/failures.md states a handover after about 15 to 30 s. */
const MAX_HANDOVER_MS = 35_000;

enterNetworkNamespace();
await h.runScenario(async () => {
  const namedOrigin = h.getPodOrigin();
  const unnamedOrigins = Array.from({ length: UNNAMED_ORIGIN_COUNT }, (_, index) => h.getPodOrigin(2 + index));
  for (const origin of [namedOrigin, ...unnamedOrigins]) await startValueServer(origin);
  const [healthyNode] = await startNodesWithRefusedGroup(1, [...getOriginOptions(namedOrigin), ...unnamedOrigins.flatMap(origin => ['--allow-origin', origin])]);
  if (!h.IS_CONTROL) rejectConnections(unnamedOrigins);
  return checkHandover(healthyNode, [...listPods(namedOrigin, POD_COUNT), ...unnamedOrigins.map(origin => `${origin}/`)], MAX_HANDOVER_MS);
});

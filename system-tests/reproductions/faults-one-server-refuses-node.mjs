// docs/guarantees.md: "A fault inside the cluster is never reported as a pod's failure."
// Trigger: a firewall rejects one node's connections to one of two pod servers. The control has no firewall.
import { execFileSync } from 'node:child_process';
import * as h from './harness.mjs';
import { enterNetworkNamespace } from './faults-support.mjs';

const POD_COUNT = 30;
const GROUP_ID = 7000;
const MAX_HANDOVER_MS = 40_000;

enterNetworkNamespace();
await h.runScenario(async () => {
  const origins = [1, 2].map(h.getPodOrigin);
  for (const origin of origins) await h.startServer(origin, (request, response) => h.sendTurtle(response, '<#it> <urn:x:value> 1 .'));
  const cluster = await h.startCluster({ origins });
  const [healthyNode, , refusedNode] = cluster.nodes;
  const readAllPods = () => h.runQuery(healthyNode, { query: 'SELECT * { ?s <urn:x:value> ?v }', reachability: { rule: 'none' },
    seeds: origins.flatMap(origin => Array.from({ length: POD_COUNT }, (_, index) => `${origin}/pod${index}/${Date.now()}`)) });

  // The group id selects the node's connections.
  await h.killMember(refusedNode, 'SIGTERM');
  h.restartMember(refusedNode, ['setpriv', `--regid=${GROUP_ID}`, '--clear-groups', ...refusedNode.command]);
  await h.waitUntilReady(refusedNode);
  if (!h.IS_CONTROL) {
    execFileSync('nft', ['-f', '-'], { input: `table inet faults { chain cut { type filter hook output priority 0;
      meta skgid ${GROUP_ID} tcp dport ${new URL(origins[0]).port} reject with tcp reset; }; }` });
    await h.waitUntil(async () => (await readAllPods()).end?.counts.failed > 0, 30_000, 'the refused node to own pods');
  }

  let query;
  for (const startMs = Date.now(); Date.now() - startMs < MAX_HANDOVER_MS; await h.sleep(200)) {
    query = await readAllPods();
    if (query.end?.status === 'complete') {
      console.log(`a query is complete after ${Date.now() - startMs} ms`);
      return [];
    }
  }
  return [`after ${MAX_HANDOVER_MS} ms, a query still reads ${query.rows.length} of ${2 * POD_COUNT} working pods: ${JSON.stringify(query.end?.reasons)}`];
});

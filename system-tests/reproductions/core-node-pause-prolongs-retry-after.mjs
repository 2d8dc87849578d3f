// Promises P9, P10 and B2. Trigger: one node is paused (SIGSTOP) while the Retry-After of its pods runs out.
// With CONTROL=1, no node is paused. PAUSE_DELAY_MS=0 pauses the node before it has read its peers' pause messages.
import * as h from './harness.mjs';

const RETRY_AFTER_SECONDS = 30;
const POD_COUNT = 30;
const PAUSE_DELAY_MS = Number(process.env.PAUSE_DELAY_MS ?? 2000);

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  let isUnavailable = true;
  const server = await h.startServer(origin, (request, response) => isUnavailable
    ? response.writeHead(503, { 'retry-after': RETRY_AFTER_SECONDS }).end()
    : h.sendTurtle(response, '<#it> <urn:x:value> "1" .'));
  const { nodes } = await h.startCluster();
  const seeds = Array.from({ length: POD_COUNT }, (_, index) => `${origin}/pod${index}/profile`);
  const readSeeds = () => h.runQuery(nodes[0], { query: 'SELECT ?v { ?s <urn:x:value> ?v }', seeds, reachability: { rule: 'none' } });
  await h.sleep(4000);
  await readSeeds();
  if (server.arrivals.length !== POD_COUNT) throw new Error(`expected ${POD_COUNT} refused requests, got ${server.arrivals.length}`);
  isUnavailable = false;
  const expiryMs = server.arrivals.at(-1).timeMs + 1000 * RETRY_AFTER_SECONDS;
  await h.sleep(PAUSE_DELAY_MS);
  await (h.IS_CONTROL ? h.sleep : durationMs => h.pauseMember(nodes[2], durationMs))(1000 * RETRY_AFTER_SECONDS + 1000);

  const violations = [];
  for (let round = 0; round < 6; round++, await h.sleep(3000)) {
    const elapsedSeconds = ((performance.now() - expiryMs) / 1000).toFixed(1);
    const { end, status } = await readSeeds();
    const summary = `${elapsedSeconds} s after every Retry-After ended: HTTP ${status}, ${end?.status}, ${end?.rowCount} of ${POD_COUNT} rows, ${JSON.stringify(end?.reasons)}`;
    console.log(summary);
    if (end?.reasons.pod_unavailable) violations.push(summary);
  }
  return violations;
});

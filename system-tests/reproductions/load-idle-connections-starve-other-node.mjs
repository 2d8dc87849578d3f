// docs/guarantees.md: "A fault inside the cluster is never reported as a pod's failure."
// Trigger: one node's idle connections occupy all workers of a plain HTTP/1.1 server, and another node then requests a document.
// The control turns Apache's keep-alive off, so that no connection is idle. Needs the program apache2.
import * as h from './harness.mjs';
import { createRange, createSmallQuery, findPodsOfDistinctNodes, startApache } from './load-support.mjs';

// The pod limit must let one burst of a single pod open WORKER_COUNT connections.
const WORKER_COUNT = 4;
const RESPONSE_DELAY_MS = 300;
const ROUND_COUNT = 2;

await h.runScenario(async () => {
  const [origin, backendOrigin] = [1, 2].map(h.getPodOrigin);
  const backend = await h.startServer(backendOrigin, (request, response) => setTimeout(() => h.sendTurtle(response, '<#me> <urn:x:name> "Alice" .'), RESPONSE_DELAY_MS));
  await startApache(origin, backendOrigin, { workerCount: WORKER_COUNT, hasKeepAlive: !h.IS_CONTROL });
  const { nodes } = await h.startCluster();
  const [firstPod, secondPod] = await findPodsOfDistinctNodes(nodes, origin, 2);
  const violations = [];
  for (const roundIndex of createRange(ROUND_COUNT)) {
    await h.sleep(7000); // Apache closes an idle connection after 5 s.
    const seeds = createRange(WORKER_COUNT).map(index => `${firstPod}document${roundIndex}-${index}`);
    const burst = await h.runQuery(nodes[0], { ...createSmallQuery(seeds[0]), seeds });
    if (burst.rows.length !== WORKER_COUNT) throw new Error(`expected ${WORKER_COUNT} rows from ${firstPod}, got ${burst.rows.length}`);

    const earlierArrivalCount = backend.arrivals.length;
    const { rows, end, durationMs } = await h.runQuery(nodes[0], createSmallQuery(`${secondPod}document${roundIndex}`));
    if (!end) throw new Error(`the second query of round ${roundIndex} has no end event`);
    const summary = `round ${roundIndex} read ${rows.length} of 1 documents of the other node's pod in ${Math.round(durationMs)} ms, ${JSON.stringify(end.reasons)}; `
      + `the backend got ${backend.arrivals.length - earlierArrivalCount} requests`;
    console.log(summary);
    if (end.counts.failed > 0) violations.push(summary);
  }
  return violations;
});

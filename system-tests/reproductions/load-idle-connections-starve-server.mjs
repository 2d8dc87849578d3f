// Promises P7, P10 and P17, and the API's specification: `failed` means that "the pod was asked and failed, never the engine".
// Trigger: one query reads 200 pods of a plain HTTP/1.1 server that is behind Apache's prefork module with Debian's limit of 150 workers.
// The control turns Apache's keep-alive off, so that the engine's idle connections hold no worker. Needs the program apache2.
import * as h from './harness.mjs';
import { startApache } from './load-support.mjs';

const POD_COUNT = Number(process.env.POD_COUNT ?? 200);
const WORKER_COUNT = Number(process.env.WORKER_COUNT ?? 150);
const RESPONSE_DELAY_MS = 300;
const QUERY_COUNT = 3;

await h.runScenario(async () => {
  const [origin, backendOrigin] = [1, 2].map(h.getPodOrigin);
  const backend = await h.startServer(backendOrigin, (request, response) => setTimeout(() => h.sendTurtle(response, '<#it> <urn:x:value> 1 .'), RESPONSE_DELAY_MS));
  await startApache(origin, backendOrigin, { workerCount: WORKER_COUNT, hasKeepAlive: !h.IS_CONTROL });
  const cluster = await h.startCluster();
  const violations = [];
  for (let queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
    await h.sleep(7000); // Apache closes an idle connection after 5 s.
    const seeds = Array.from({ length: POD_COUNT }, (_, index) => `${origin}/pod${index}/document${queryIndex}`);
    const earlierArrivalCount = backend.arrivals.length;
    const { rows, end, durationMs } = await h.runQuery(cluster.nodes[0], { query: 'SELECT * { ?s <urn:x:value> ?v }', seeds, reachability: { rule: 'none' } });
    if (!end) throw new Error(`query ${queryIndex} has no end event`);
    const summary = `query ${queryIndex} read ${rows.length} of ${POD_COUNT} working pods in ${Math.round(durationMs)} ms, ${JSON.stringify(end.reasons)}; `
      + `the backend got ${backend.arrivals.length - earlierArrivalCount} requests`;
    console.log(summary);
    if (end.counts.failed > 0) violations.push(summary);
  }
  return violations;
});

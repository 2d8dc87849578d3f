// Promises P15, P16, B10. A query with timeoutMs 1000 reads working pods, and pods of a server that has hung since before the cluster started.
// Trigger: one node was stopped with SIGTERM 10 s earlier. With CONTROL=1, no node stops.
import { createServer } from 'node:net';
import * as h from './harness.mjs';
import * as load from './load-support.mjs';

const TIMEOUT_MS = 1000;
const MAX_DURATION_MS = 2500;
const ROUND_COUNT = Number(process.env.ROUND_COUNT ?? 4);

await h.runScenario(async () => {
  const [workingOrigin, silentOrigin] = [1, 2].map(h.getPodOrigin);
  await h.startServer(workingOrigin, (request, response) => h.sendTurtle(response, '<#it> <urn:x:name> "name" .'));
  createServer({ pauseOnConnect: true, allowHalfOpen: true }, socket => socket.on('error', () => {})).listen(h.BASE_PORT + 2, '127.0.0.1');
  const cluster = await h.startCluster({ origins: [workingOrigin, silentOrigin] });
  const [node] = cluster.nodes;
  async function measureQuery(label, origins) {
    const seeds = origins.flatMap(origin => load.createRange(20).map(index => `${origin}/${label}-${index}/profile`));
    const result = await h.runQuery(node, { ...load.createSmallQuery(), seeds, timeoutMs: TIMEOUT_MS });
    if (!result.end) throw new Error(`expected an end event, got ${result.status} ${result.text}`);
    const { delay } = (await h.callApi(`${node.url}/v1/queries/${result.id}`)).json;
    console.log(`${label}: ${Math.round(result.durationMs)} ms, ${result.rows.length} rows, ${JSON.stringify(result.end.reasons)}, delay ${JSON.stringify(delay)}`);
    return result.durationMs;
  }
  await measureQuery('warm-up', [workingOrigin]);
  await measureQuery('before', [workingOrigin, silentOrigin]);
  if (!h.IS_CONTROL) await h.killMember(cluster.nodes[2], 'SIGTERM');
  await h.sleep(10_000);
  const durationsMs = [];
  for (let round = 0; round < ROUND_COUNT; round++, await h.sleep(4000)) durationsMs.push(await measureQuery(`round-${round}`, [workingOrigin, silentOrigin]));
  const lateDurationsMs = durationsMs.filter(durationMs => durationMs > MAX_DURATION_MS);
  return lateDurationsMs.length < 2 ? [] : [`${lateDurationsMs.length} of ${ROUND_COUNT} queries with timeoutMs ${TIMEOUT_MS} took ${lateDurationsMs.map(Math.round).join(', ')} ms`];
});

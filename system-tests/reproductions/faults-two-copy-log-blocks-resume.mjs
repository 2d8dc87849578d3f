// Promises P71, P109 and P164: a hung node adds about 3 s, and a resume is answered within 3 s.
// Trigger: a query is accepted while one of three nodes is down. That node returns, and then the query's executor hangs.
// CONTROL=1 submits the query after the node has returned.
import * as h from './harness.mjs';
import { findExecutor, startQuery } from './faults-support.mjs';

const MAX_RESUME_DELAY_MS = 8000;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  await h.startServer(origin, (request, response) => h.sendTurtle(response, `<#it> <urn:x:value> "${request.url}" .`));
  const cluster = await h.startCluster();
  const [executor, other, restarted] = cluster.nodes;
  const submitQuery = () => startQuery(executor, { query: 'SELECT ?v { ?s <urn:x:value> ?v }', reachability: { rule: 'none' }, timeoutMs: 120_000,
    seeds: Array.from({ length: 400 }, (_, index) => `${origin}/alice/${index}`) });

  await h.killMember(restarted, 'SIGTERM');
  await h.sleep(1000);
  let query = h.IS_CONTROL ? null : await submitQuery();
  h.restartMember(restarted);
  await h.waitUntilReady(restarted);
  await h.sleep(3000);
  query ??= await submitQuery();
  await h.sleep(2000);
  if (await findExecutor(cluster, query.id) !== executor) throw new Error('the query was forwarded to another node');
  if (query.events.some(event => event.type === 'end')) throw new Error('the query ended before the pause');

  process.kill(executor.pid, 'SIGSTOP');
  const pausedAtMs = performance.now();
  const attempts = [];
  let resumeDelayMs;
  while (resumeDelayMs === undefined && performance.now() - pausedAtMs < 60_000) {
    const startMs = performance.now();
    const response = await h.resumeQuery(other, query.id, 0, { timeoutMs: 25_000, onEvent: event => { if (event.type === 'row') resumeDelayMs ??= Math.round(performance.now() - pausedAtMs); } });
    attempts.push(`${response.status} after ${Math.round(response.events[0]?.timeMs ?? performance.now() - startMs)} ms`);
  }
  console.log(`first event ${resumeDelayMs} ms after the pause; resumes: ${attempts.join(', ')}`);
  return resumeDelayMs <= MAX_RESUME_DELAY_MS ? [] : [`with two healthy nodes, the query continued only ${resumeDelayMs} ms after its executor hung`];
});

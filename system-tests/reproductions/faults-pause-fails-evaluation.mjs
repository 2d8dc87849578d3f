// Promises B10, P16 and P164: time lost to a fault of the engine does not count against timeoutMs.
// Trigger: the executor is paused for 11 s while it evaluates a query with the default timeoutMs of 10 s.
// CONTROL=1 leaves the pause out.
import * as h from './harness.mjs';
import { findExecutor, retryWhileUnavailable, startQuery } from './faults-support.mjs';

const POST_COUNT = Number(process.env.POST_COUNT ?? 1700);
const PAUSE_MS = 11_000;
/** A pause that begins between two evaluation slices has no effect. */
const ATTEMPT_COUNT = 3;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const body = Array.from({ length: POST_COUNT }, (_, index) => `<#post${index}> <urn:x:likeCount> ${index} .`).join('\n');
  await h.startServer(origin, (request, response) => h.sendTurtle(response, body));
  const cluster = await h.startCluster();
  const [executor, other] = cluster.nodes;
  for (let attempt = 1; attempt <= ATTEMPT_COUNT; attempt++) {
    const query = await startQuery(executor, { query: 'SELECT (COUNT(*) AS ?pairCount) { ?a <urn:x:likeCount> ?x . ?b <urn:x:likeCount> ?y FILTER(?x < ?y) }',
      seeds: [`${origin}/alice/posts`], reachability: { rule: 'none' } });
    const currentExecutor = await findExecutor(cluster, query.id);
    await h.waitUntil(() => query.events.some(event => event.documentsRead === 1), 20_000, 'the evaluation to start');
    if (query.events.some(event => event.type === 'end')) throw new Error('the query ended before the pause; raise POST_COUNT');
    if (!h.IS_CONTROL) await h.pauseMember(currentExecutor, PAUSE_MS);
    const { durationMs } = await query.response;

    const stream = await retryWhileUnavailable(() => h.resumeQuery(other, query.id, 0), 30_000);
    console.log(`attempt ${attempt}: ${stream.end?.status ?? stream.failure?.code} after ${Math.round(durationMs)} ms`);
    if (stream.failure) return [`the query failed for good with ${stream.failure.code}: ${stream.failure.detail}`];
    if (stream.rows[0]?.bindings.pairCount.value !== String(POST_COUNT * (POST_COUNT - 1) / 2)) return [`the resume got ${stream.status} ${stream.text.slice(-200)}`];
    await h.waitUntilReady(currentExecutor);
    await h.sleep(h.IS_CONTROL ? 0 : 3000);
  }
  return [];
});

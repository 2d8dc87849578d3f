// Promise P18: "Cancellation and timeoutMs also stop a running evaluation", and DELETE returns the status after the end.
// Trigger: the node of a runaway join crashes after its first row, and the client then cancels. With CONTROL=1, there is no crash.
import * as h from './harness.mjs';
import { findExecutor } from './faults-support.mjs';

const MAX_CANCELLATION_MS = 20_000;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  await h.startServer(origin, (request, response) =>
    h.sendTurtle(response, Array.from({ length: 2000 }, (_, index) => `<#post${index}> <urn:x:likes> ${index} .`).join('\n')));
  const cluster = await h.startCluster();
  const query = `SELECT * { { ?post <urn:x:likes> 0 } UNION
    { ?first <urn:x:likes> ?a . ?second <urn:x:likes> ?b . ?third <urn:x:likes> ?c FILTER(?a + ?b + ?c < 1) } }`;
  let id, rowCount = 0;
  h.runQuery(cluster.nodes[0], { query, seeds: [`${origin}/alice/posts`], reachability: { rule: 'none' }, timeoutMs: 5000, fetchTimeoutMs: 20_000 },
    { onEvent: event => { id ??= event.id; rowCount += event.type === 'row' ? 1 : 0; } });
  await h.waitUntil(() => rowCount > 0, 30_000, 'the first row');
  const executor = await findExecutor(cluster, id);
  const survivor = cluster.nodes.find(node => node !== executor);
  if (!h.IS_CONTROL) {
    await h.killMember(executor);
    await h.waitUntil(async () => (await h.callApi(`${survivor.url}/v1/queries/${id}`)).json?.state === 'interrupted', 60_000, 'the state interrupted');
  }
  const startMs = Date.now();
  let response, refusalCount = -1;
  do {
    refusalCount++;
    response = await h.callApi(`${survivor.url}/v1/queries/${id}`, { method: 'DELETE' });
  } while (response.status === 503 && Date.now() - startMs < 150_000);
  const durationMs = Date.now() - startMs;
  const summary = `DELETE got ${response.status} after ${durationMs} ms and ${refusalCount} responses with 503: ${response.json?.state} ${response.json?.error?.code ?? ''}`;
  console.log(summary);
  return durationMs > MAX_CANCELLATION_MS ? [summary] : [];
});

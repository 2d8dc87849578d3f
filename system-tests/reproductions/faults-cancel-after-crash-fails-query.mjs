// Promises B1, P18 and P69: DELETE ends a query as partial with a manifest, whichever node has crashed.
// Trigger: the executor crashes after it has sent all rows of a join and while it waits for a slow pod; the client then cancels.
// CONTROL=1 leaves the crash out.
import * as h from './harness.mjs';
import { findExecutor, retryWhileUnavailable, startQuery } from './faults-support.mjs';

const POST_COUNT = Number(process.env.POST_COUNT ?? 1800);

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const body = Array.from({ length: POST_COUNT }, (_, index) => `<#post${index}> <urn:x:time> ${index} .`).join('\n');
  await h.startServer(origin, (request, response) => request.url.startsWith('/slow/') || h.sendTurtle(response, body));
  const cluster = await h.startCluster();
  const [executor, other] = cluster.nodes;
  const query = await startQuery(executor, { query: 'SELECT ?a ?b { ?a <urn:x:time> ?x . ?b <urn:x:time> ?y FILTER(?y - ?x = 1) }',
    seeds: [`${origin}/alice/posts`, `${origin}/slow/posts`], reachability: { rule: 'none' }, timeoutMs: 60_000, fetchTimeoutMs: 60_000 });
  if (await findExecutor(cluster, query.id) !== executor) throw new Error('the query was forwarded to another node');
  const countRows = () => query.events.filter(event => event.type === 'row').length;
  await h.waitUntil(() => countRows() === POST_COUNT - 1, 40_000, `${POST_COUNT - 1} rows`);
  console.log(`${countRows()} rows after ${Math.round(query.events.findLast(event => event.type === 'row').timeMs)} ms`);
  await h.sleep(1000);
  if (!h.IS_CONTROL) await h.killMember(executor);

  const url = `${other.url}/v1/queries/${query.id}`;
  const cancellation = await retryWhileUnavailable(() => h.callApi(url, { method: 'DELETE' }), 30_000);
  const manifest = await h.callApi(`${url}/manifest`);
  const page = await h.callApi(`${url}/rows`);
  console.log(`DELETE: ${cancellation.status} ${cancellation.json?.state}; manifest: ${manifest.status}; rows: ${page.status}`);
  return manifest.json?.status === 'partial' && manifest.json.rowCount === POST_COUNT - 1 ? []
    : [`after ${countRows()} rows, the cancelled query is ${cancellation.json?.state} and its manifest call gets ${manifest.status}: ${manifest.json?.detail}`];
});

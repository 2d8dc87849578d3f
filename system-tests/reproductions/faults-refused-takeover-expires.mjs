// Promises B3 and P69: after a crash, a client that resumes within the retention period gets its query.
// Trigger: a node crashes while long queries fill the other nodes' query memory for longer than the retention.
// In the control, those queries end 5 s after the crash.
import { randomBytes } from 'node:crypto';
import * as h from './harness.mjs';
import { findExecutor } from './faults-support.mjs';

const POST_COUNT = 12_000;
const RETENTION_SECONDS = Number(process.env.RETENTION_SECONDS ?? 20);
const RELEASE_SECONDS = h.IS_CONTROL ? 5 : RETENTION_SECONDS + 45;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const createDocument = () => Array.from({ length: POST_COUNT }, (_, index) => `<#post${index}> <urn:x:text> "${randomBytes(1200).toString('hex')}" .`).join('\n');
  const documents = { '/alice/posts': createDocument(), '/bob/posts': createDocument() };
  // Each query holds about 60 MB, and waits for a document of a slow pod, which responds once `isReleased` is true.
  let isReleased = false;
  await h.startServer(origin, async (request, response) => {
    while (!documents[request.url] && !isReleased) await h.sleep(100);
    h.sendTurtle(response, documents[request.url] ?? '', { 'cache-control': 'max-age=300' });
  });
  const cluster = await h.startCluster({ options: ['--retention', `${RETENTION_SECONDS}s`] });

  // Submits one query at a time until every node has answered busy.
  const queries = [];
  for (let refusalCount = 0; refusalCount < 6; ) {
    const node = cluster.nodes[(queries.length + refusalCount) % 3];
    const seeds = [...Object.keys(documents), `/slow${queries.length}/index`].map(path => origin + path);
    const body = { query: 'SELECT (COUNT(?text) AS ?count) { ?post <urn:x:text> ?text }', seeds, reachability: { rule: 'none' }, fetchTimeoutMs: 900_000, timeoutMs: 900_000 };
    const { id } = await h.runQuery(node, body, { timeoutMs: 1000 });
    if (!id) { refusalCount++; await h.sleep(500); continue; }
    await h.waitUntil(async () => (await h.callApi(`${node.url}/v1/queries/${id}`)).json?.documentsRead === 2, 60_000, 'the large documents to be read');
    queries.push({ id, executor: await findExecutor(cluster, id) });
  }
  const [crashedNode, ...survivors] = cluster.nodes;
  console.log(`${queries.length} queries were accepted, ${queries.filter(query => query.executor === crashedNode).length} of them by ${crashedNode.id}`);
  await h.killMember(crashedNode);
  const crashMs = Date.now();
  setTimeout(() => { isReleased = true; }, RELEASE_SECONDS * 1000);

  // As the clients do: after a cut stream or a 503, resume on the next node.
  const violations = await Promise.all(queries.map(async ({ id, executor }, index) => {
    let lastRefusal;
    for (let attemptCount = 1; Date.now() - crashMs < (RELEASE_SECONDS + 60) * 1000; attemptCount++, await h.sleep(500)) {
      const stream = await h.resumeQuery(survivors[attemptCount % survivors.length], id, 0, { timeoutMs: 600_000 });
      if (stream.end?.status === 'complete') return [];
      if (stream.status === 503) lastRefusal = stream.json?.detail;
      else if (stream.end || stream.failure || stream.status >= 400) {
        return [`query ${index} of ${executor.id} got ${stream.status} ${stream.json?.code ?? stream.failure?.code ?? stream.end?.status} at attempt ${attemptCount}, `
          + `${Math.round((Date.now() - crashMs) / 1000)} s after the crash; the last 503 was "${lastRefusal}"`];
      }
    }
    return [`query ${index} of ${executor.id} was not resumed; the last 503 was "${lastRefusal}"`];
  }));
  return violations.flat();
});

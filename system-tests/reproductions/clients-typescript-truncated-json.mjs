// Promise P147: a call of the TypeScript client moves to another node after a crash.
// Trigger: behind nginx with its default HTTP/1.0 toward the nodes, a node is killed while it sends a page. With CONTROL=1, nginx uses HTTP/1.1.
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

const ROW_COUNT = 40_000;

await h.runScenario(async () => {
  const { LtqClient } = await support.importWorkspace('typescript');
  const origin = h.getPodOrigin();
  await h.startServer(origin, (request, response) => h.sendTurtle(response,
    Array.from({ length: ROW_COUNT }, (_, index) => `<#it> <urn:x:text> "${index} ${'x'.repeat(600)}" .`).join('\n')));
  const cluster = await h.startCluster({ heap: '2g' });
  const { id, end } = await h.runQuery(cluster.nodes[0], { query: `SELECT * { <${origin}/alice/data#it> <urn:x:text> ?text }`, timeoutMs: 60_000 });
  if (end?.rowCount !== ROW_COUNT) throw new Error(`expected ${ROW_COUNT} rows, got ${JSON.stringify(end)}`);
  const nginx = await support.startNginx(h.BASE_PORT + 10, cluster.nodes, h.IS_CONTROL ? 'proxy_http_version 1.1;' : '');
  const executorId = (await h.callApi(`${cluster.nodes[0].url}/v1/queries/${id}`)).json.node;
  let isKilled = false;
  // Passes the response on unchanged, after the crash that follows its headers.
  async function fetchAndKill(url, init) {
    const response = await fetch(url, init);
    if (!isKilled) {
      isKilled = true;
      await h.killMember(cluster.nodes.find(node => node.id === executorId));
    }
    return response;
  }
  let retryCount = 0;
  try {
    const page = await new LtqClient({ servers: [nginx.url], fetch: fetchAndKill }).getRows(id, { limit: ROW_COUNT, onRetry: () => retryCount++ });
    if (page.rows.length !== ROW_COUNT || retryCount === 0) throw new Error(`expected ${ROW_COUNT} rows after a retry, got ${page.rows.length} after ${retryCount}`);
    return [];
  } catch (error) {
    if (error.code !== 'invalid_response') throw error;
    return [`getRows threw invalid_response after ${retryCount} retries, although two nodes can serve the page`];
  }
});

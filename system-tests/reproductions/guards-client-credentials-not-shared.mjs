// Promises B9 and P61: concurrent queries on any nodes share one request for a document that they may share.
// Trigger: three queries with the same client credentials run on three nodes. The control runs all three on one node.
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

const DOCUMENT_COUNT = 50;

await h.runScenario(async () => {
  const podOrigin = h.getPodOrigin(1);
  let tokenCount = 0;
  await h.startServer(h.ISSUER, (request, response) => request.url === '/token'
    ? g.sendJson(response, { access_token: `token-${++tokenCount}`, token_type: 'DPoP', expires_in: 600 })
    : g.sendJson(response, { issuer: h.ISSUER, token_endpoint: `${h.ISSUER}/token` }));
  const pod = await h.startServer(podOrigin, (request, response) => request.headers.authorization
    ? h.sendTurtle(response, `<#it> <urn:x:value> "${request.url}" .`, { 'cache-control': 'private, max-age=60', vary: 'Authorization' })
    : response.writeHead(401).end());
  const cluster = await h.startCluster({ origins: [podOrigin], options: ['--allow-origin', h.ISSUER] });
  const podCredential = { type: 'client_credentials', issuer: h.ISSUER, clientId: 'alice', clientSecret: 'secret' };
  const runPrivateQuery = (node, seeds) => h.runQuery(node, { query: g.VALUE_QUERY, seeds, reachability: { rule: 'none' }, podCredential });
  for (const node of cluster.nodes) await runPrivateQuery(node, g.createRange(12, index => `${podOrigin}/warm-up${index}/profile`));
  await h.sleep(6000); // All permits of the newly joined nodes become usable.

  const seeds = g.createRange(DOCUMENT_COUNT, index => `${podOrigin}/alice/posts/${index}`);
  const results = await Promise.all(cluster.nodes.map(node => runPrivateQuery(h.IS_CONTROL ? cluster.nodes[0] : node, seeds)));
  if (results.some(result => !result.end)) throw new Error(`a query did not end: ${results.map(result => result.text.slice(-200))}`);
  const requestCount = pod.arrivals.filter(arrival => arrival.url.startsWith('/alice/posts/')).length;
  const summary = `${requestCount} requests for ${DOCUMENT_COUNT} documents; `
    + results.map(result => `${result.end.status} with ${result.rows.length} rows ${JSON.stringify(result.end.reasons)}`).join(', ');
  console.log(summary);
  return requestCount > 1.2 * DOCUMENT_COUNT || results.some(result => result.end.status !== 'complete') ? [summary] : [];
});

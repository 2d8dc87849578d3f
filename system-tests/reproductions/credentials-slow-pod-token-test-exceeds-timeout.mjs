// Promises B2 and B10: a query over working pods with a valid token is complete, and one slow pod does not stall it.
// The query has default settings. It reads one private document, whose pod answers after 2.6 s, and meets two dead links on a fast server.
// Trigger: the token is no JWT. With CONTROL=1, it is a JWT with `exp`.
import * as h from './harness.mjs';

await h.runScenario(async () => {
  const [slowOrigin, fastOrigin] = [1, 2].map(h.getPodOrigin);
  const token = h.IS_CONTROL ? (await h.startIssuer()).mintToken(`${slowOrigin}/alice/card#it`) : 'opaque';
  const server = await h.startServer(slowOrigin, async (request, response) => {
    await h.sleep(2600);
    if (request.headers.authorization !== `Bearer ${token}`) return response.writeHead(401).end();
    return h.sendTurtle(response, `<#it> <urn:x:value> 1 ; <urn:x:next> <${fastOrigin}/bob/deleted#it>, <${fastOrigin}/carol/deleted#it> .`, { 'cache-control': 'private' });
  });
  await h.startServer(fastOrigin, async (request, response) => {
    await h.sleep(request.url.startsWith('/bob/') ? 20 : 200);
    response.writeHead(404).end();
  });
  const [node] = (await h.startCluster({ origins: [slowOrigin, fastOrigin] })).nodes;
  const { end, text, durationMs } = await h.runQuery(node, {
    query: `SELECT ?value { <${slowOrigin}/alice/card#it> <urn:x:next>*/<urn:x:value> ?value }`, podCredential: { type: 'bearer', token, expiresAt: h.MAX_EXPIRY } });
  if (!end) throw new Error(`expected an end event, got ${text}`);
  console.log(`${end.status} ${JSON.stringify(end.reasons)} after ${Math.round(durationMs)} ms, ${server.arrivals.length} requests for the private document`);
  return end.status === 'complete' ? [] : [`partial after ${Math.round(durationMs)} ms, although every request was answered`];
});

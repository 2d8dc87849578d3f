// An answer is partial if ltq had no usable credential for a private document.
// Trigger: a token that is no JWT expires in mid-query, and the pod answers 404 to those who may not read.
// With CONTROL=1, the token stays valid, and the answer must be complete despite the dead link that ends the chain.
import * as h from './harness.mjs';

const DOCUMENT_COUNT = 6;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  let expiryMs = Infinity;
  await h.startServer(origin, async (request, response) => {
    const index = Number(request.url.split('/').at(-1));
    if (!h.IS_CONTROL && index === DOCUMENT_COUNT / 2) await h.sleep(expiryMs + 10 - Date.now());
    return Date.now() < expiryMs && request.headers.authorization === 'Bearer opaque' && index < DOCUMENT_COUNT
      ? h.sendTurtle(response, `<#it> <urn:x:value> ${index} ; <urn:x:next> <${index + 1}#it> .`)
      : response.writeHead(404).end();
  });
  const [node] = (await h.startCluster()).nodes;

  expiryMs = Date.now() + 5000;
  const { rows, end } = await h.runQuery(node, {
    query: `SELECT ?value { <${origin}/alice/0#it> <urn:x:next>*/<urn:x:value> ?value }`,
    podCredential: { type: 'bearer', token: 'opaque', expiresAt: new Date(expiryMs).toISOString() },
    fetchTimeoutMs: 10_000,
    timeoutMs: 30_000,
  });
  if (rows.length === 0) throw new Error('the valid token reads nothing');
  return (end.status === 'complete') === (rows.length === DOCUMENT_COUNT) ? [] : [`${end.status} with ${rows.length} of ${DOCUMENT_COUNT} rows`];
});

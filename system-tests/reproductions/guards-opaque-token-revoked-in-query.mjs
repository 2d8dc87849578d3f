// Promise 2: an answer is partial if ltq had no usable credential for a private document.
// Trigger: a token that is no JWT is revoked in mid-query, before its stated expiry, and the pod answers 404 to those who may not read.
// The control revokes nothing. OMIT_EXPIRY=1 suits release 0.3.0, which has no `expiresAt`, and passes.
import * as h from './harness.mjs';

const DOCUMENT_COUNT = 6;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  let isRevoked = false;
  await h.startServer(origin, (request, response) => {
    const index = Number(request.url.split('/').at(-1));
    isRevoked ||= !h.IS_CONTROL && index === DOCUMENT_COUNT / 2;
    return !isRevoked && request.headers.authorization === 'Bearer opaque' && index < DOCUMENT_COUNT
      ? h.sendTurtle(response, `<#it> <urn:x:value> ${index} ; <urn:x:next> <${index + 1}#it> .`)
      : response.writeHead(404).end();
  });
  const [node] = (await h.startCluster({ heap: '512m' })).nodes;
  const { rows, end, text } = await h.runQuery(node, {
    query: `SELECT ?value { <${origin}/alice/0#it> <urn:x:next>*/<urn:x:value> ?value }`,
    podCredential: { type: 'bearer', token: 'opaque', ...(process.env.OMIT_EXPIRY !== '1' && { expiresAt: h.MAX_EXPIRY }) },
  });
  if (rows.length === 0) throw new Error(`expected rows with the valid token, got ${text}`);
  const summary = `${end.status} with ${rows.length} of ${DOCUMENT_COUNT} rows`;
  console.log(summary);
  return (end.status === 'complete') === (rows.length === DOCUMENT_COUNT) ? [] : [summary];
});

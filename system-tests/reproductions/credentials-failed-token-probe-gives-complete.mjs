// Promises B2 and P85: an answer is partial if the token could no longer read a private document.
// The query reads Alice's private card, meets a dead link, and reads three private documents of Bob's pod. Then the token, which is no JWT, expires.
// Trigger: Alice's pod answers 503 once Bob's second document has been requested. With CONTROL=1, it keeps working.
import * as h from './harness.mjs';

const DOCUMENT_COUNT = 6;
const EXPIRY_INDEX = 3;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  let isExpired = false;
  let expiryMs = Infinity;
  let isAliceDown = false;
  const server = await h.startServer(origin, async (request, response) => {
    const [, pod, name] = request.url.split('/');
    const index = Number(name);
    if (index === EXPIRY_INDEX) await h.sleep(expiryMs + 10 - Date.now());
    isExpired ||= index === EXPIRY_INDEX;
    isAliceDown ||= !h.IS_CONTROL && index === 1;
    if (pod === 'alice' && isAliceDown) return response.writeHead(503).end();
    if (isExpired || request.headers.authorization !== 'Bearer opaque' || name === 'deleted' || index >= DOCUMENT_COUNT) return response.writeHead(404).end();
    if (pod === 'alice') return h.sendTurtle(response, '<#it> <urn:x:next> </bob/0#it>, <deleted#it> .');
    await h.sleep(400);
    return h.sendTurtle(response, `<#it> <urn:x:value> ${index} ; <urn:x:next> <${index + 1}#it> .`);
  });
  const [node] = (await h.startCluster()).nodes;
  expiryMs = Date.now() + 6000;
  const { rows, end } = await h.runQuery(node, {
    query: `SELECT ?value { <${origin}/alice/card#it> <urn:x:next>*/<urn:x:value> ?value }`, fetchTimeoutMs: 10_000, timeoutMs: 30_000,
    podCredential: { type: 'bearer', token: 'opaque', expiresAt: new Date(expiryMs).toISOString() } });
  console.log(end.status, JSON.stringify(end.reasons), server.arrivals.map(arrival => arrival.url + (arrival.headers.authorization ? '' : ' (anonymous)')).join(', '));
  if (rows.length !== EXPIRY_INDEX) throw new Error(`${rows.length} rows, expected ${EXPIRY_INDEX}`);
  return end.status === 'complete' ? [`complete with ${rows.length} of ${DOCUMENT_COUNT} rows`] : [];
});

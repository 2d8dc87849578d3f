// Promises B2 and P85: an answer is partial if the token could no longer read a private document.
// Trigger: the query's node crashes after three private documents, and the token, which is no JWT, expires before the resume.
// With CONTROL=1, the token expires at the same document, but no node crashes.
import * as h from './harness.mjs';
import { retryWhileUnavailable } from './faults-support.mjs';

const DOCUMENT_COUNT = 6;
const EXPIRY_INDEX = 3;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  let isExpired = false;
  let expiryMs = Infinity;
  const server = await h.startServer(origin, async (request, response) => {
    const index = Number(request.url.split('/').at(-1));
    if (index === EXPIRY_INDEX && !isExpired) await h.sleep(expiryMs + 10 - Date.now());
    isExpired ||= index === EXPIRY_INDEX;
    return !isExpired && request.headers.authorization === 'Bearer opaque' && index < DOCUMENT_COUNT
      ? h.sendTurtle(response, `<#it> <urn:x:value> ${index} ; <urn:x:next> <${index + 1}#it> .`, { 'cache-control': 'private' })
      : response.writeHead(404).end();
  });
  const { nodes } = await h.startCluster();
  expiryMs = Date.now() + 5000;
  const podCredential = { type: 'bearer', token: 'opaque', expiresAt: new Date(expiryMs).toISOString() };
  const first = await h.runQuery(nodes[0], { query: `SELECT ?value { <${origin}/alice/0#it> <urn:x:next>*/<urn:x:value> ?value }`, podCredential, fetchTimeoutMs: 10_000, timeoutMs: 30_000 }, {
    onEvent: event => { if (!h.IS_CONTROL && event.type === 'row' && event.offset === EXPIRY_INDEX - 1) process.kill(nodes[0].pid, 'SIGKILL'); } });
  if (first.rows.length !== EXPIRY_INDEX || Boolean(first.end) !== h.IS_CONTROL) throw new Error(`unexpected first stream: ${first.text}`);
  await h.waitUntil(() => isExpired, 10_000, 'the token to expire');
  const resumed = await retryWhileUnavailable(() => h.resumeQuery(nodes[1], first.id, 0, { body: { podCredential } }), 60_000);
  if (!resumed.end) throw new Error(`the resume has no end event: ${resumed.text}`);
  const manifest = await h.getManifest(nodes[1], first.id, { headers: { 'ltq-pod-credential': JSON.stringify(podCredential) } });
  console.log(resumed.end.status, manifest.documents.map(entry => `${entry.url.at(-1)}: ${entry.outcome} ${entry.access ?? entry.reason ?? ''}`).join(', '));
  console.log(`requests: ${server.arrivals.map(arrival => arrival.url.at(-1) + (arrival.headers.authorization ? '' : ' (anonymous)')).join(', ')}`);
  return resumed.end.status === 'complete' ? [`complete with ${resumed.rows.length} of ${DOCUMENT_COUNT} rows`] : [];
});

// Promises B2, P84: an answer is complete only if the user's documents were read with a valid token.
// Trigger: the token endpoint fails while a query with client credentials runs, and its tokens are no JWTs. CONTROL=1 keeps it working.
import { randomUUID } from 'node:crypto';
import * as h from './harness.mjs';
import { createRange, createRequest, sendJson } from './guards-support.mjs';
import { createClientCredentials } from './clients-provider-support.mjs';

const LIFETIME_SECONDS = 6;
const DOCUMENT_COUNT = 100;

await h.runScenario(async () => {
  const expiryMsByToken = new Map();
  await h.startServer(h.ISSUER, (request, response) => {
    request.resume();
    if (request.url !== '/token') return sendJson(response, { issuer: h.ISSUER, token_endpoint: `${h.ISSUER}/token` });
    if (expiryMsByToken.size > 0 && !h.IS_CONTROL) return response.writeHead(502).end();
    const token = randomUUID();
    expiryMsByToken.set(token, Date.now() + 1000 * LIFETIME_SECONDS);
    sendJson(response, { token_type: 'DPoP', access_token: token, expires_in: LIFETIME_SECONDS });
  });
  // The pod treats an expired token as none, and hides private documents with 404.
  await h.startServer(h.getPodOrigin(), (request, response) => expiryMsByToken.get(request.headers.authorization?.split(' ')[1]) > Date.now()
    ? h.sendTurtle(response, `<#it> <urn:x:value> "${request.url}" .`) : response.writeHead(404).end());
  const cluster = await h.startCluster({ options: ['--allow-origin', h.ISSUER] });
  const seeds = createRange(DOCUMENT_COUNT, index => `${h.getPodOrigin()}/alice/private${index}`);
  const result = await h.runQuery(cluster.nodes[0], createRequest(seeds, { timeoutMs: 40_000, podCredential: createClientCredentials('alice') }));
  if (!result.end || result.rows.length === 0) throw new Error(`the query read nothing: ${result.text.slice(-300)}`);
  console.log(result.end.status, result.rows.length, result.end.counts);
  return result.end.status === 'complete' && result.rows.length < DOCUMENT_COUNT
    ? [`complete with ${result.rows.length} of ${DOCUMENT_COUNT} rows; ${result.end.counts.absent} private documents are absent`] : [];
});

// Promises P152, P153: a session renews its token, so a user with a working issuer gets the private documents.
// Trigger: the first call after an idle period comes in the last second of the token's lifetime. With CONTROL=1, it comes 2 s after the expiry.
import { createHash } from 'node:crypto';
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

const LIFETIME_SECONDS = 8;
const POST_COUNT = 20;

await h.runScenario(async () => {
  const { LtqClient } = await support.importWorkspace('typescript');
  const { createPodAccess } = await support.importWorkspace('solid');
  const origin = h.getPodOrigin();
  const tokenOrigin = h.getPodOrigin(2);
  const webId = `${origin}/alice/card#me`;
  const issuer = await h.startIssuer();
  const readExpiryMs = token => 1000 * JSON.parse(Buffer.from(token.split('.')[1], 'base64url')).exp;
  const mintToken = jkt => issuer.mintToken(webId, { exp: Math.floor(Date.now() / 1000) + LIFETIME_SECONDS, cnf: { jkt } });
  await h.startServer(origin, async (request, response) => {
    if (support.serveProfile(request, response)) return;
    if (!request.headers.authorization || readExpiryMs(request.headers.authorization) <= Date.now()) return response.writeHead(401).end();
    await h.sleep(200);
    h.sendTurtle(response, request.url.endsWith('/index')
      ? Array.from({ length: POST_COUNT }, (_, index) => `<> <urn:x:post> </author${index}/post> .`).join('\n')
      : `<> <urn:x:text> "${request.url}" .`, { 'cache-control': 'private' });
  });
  // As on Community Solid Server, `exp` counts from the start of the current second.
  let grantCount = 0;
  await h.startServer(tokenOrigin, async (request, response) => {
    response.setHeader('content-type', 'application/json');
    if (request.url !== '/token') return response.end(JSON.stringify({ token_endpoint: `${tokenOrigin}/token` }));
    grantCount++;
    const { crv, kty, x, y } = JSON.parse(Buffer.from(request.headers.dpop.split('.')[0], 'base64url')).jwk;
    const jkt = createHash('sha256').update(JSON.stringify({ crv, kty, x, y })).digest('base64url');
    response.end(JSON.stringify({ token_type: 'DPoP', expires_in: LIFETIME_SECONDS, access_token: mintToken(jkt) }));
  });
  const [node] = (await h.startCluster({ hasIssuer: true })).nodes;
  const request = { query: `SELECT ?text { <${origin}/alice/index> <urn:x:post> ?post . ?post <urn:x:text> ?text }` };
  const violations = [];

  // The backend example of docs/apps/solid.md.
  const dpopKey = support.createDpopKey();
  const createTokens = async () => ({ dpopKey, accessToken: mintToken(dpopKey.thumbprint) });
  async function createClient(tokens) {
    const access = await createPodAccess(tokens, createTokens);
    return new LtqClient({ servers: [node.url], fetch: access.fetch, getPodCredential: access.getCredential });
  }
  for (let index = 0; index < 3; index++) await (await createClient(await createTokens())).streamQuery(request).collectResult();
  const tokens = await createTokens();
  const client = await createClient(tokens);
  await h.sleep(readExpiryMs(tokens.accessToken) - Date.now() + (h.IS_CONTROL ? 2000 : -200));
  const result = await client.streamQuery(request).collectResult();
  console.log(`TypeScript: ${result.status}, ${result.rowCount} rows`);
  if (result.rowCount !== POST_COUNT) violations.push(`TypeScript: ${result.status} with ${result.rowCount} of ${POST_COUNT} rows and ${JSON.stringify(result.reasons)}, although every renewal succeeds at once`);

  const idleMs = 1000 * LIFETIME_SECONDS + (h.IS_CONTROL ? 2000 : -400);
  const { lines } = await support.runJava(import.meta.resolve('./clients-IdleSignIn.java'), [node.url, tokenOrigin, String(idleMs), request.query]);
  console.log(`Java, with ${grantCount} grants:\n${lines.join('\n')}`);
  if (lines.length !== 2 || !lines[0].startsWith('END COMPLETE')) throw new Error('the first Java query did not end as complete');
  if (!lines[1].startsWith('END COMPLETE')) violations.push(`Java: ${lines[1]}, although the issuer works`);
  return violations;
});

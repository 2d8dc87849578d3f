// docs/apps/clients.md: after a failure no row is lost. A client whose session is valid throughout reads its private documents.
// Trigger: the load balancer refuses connections for 12 s, and the bearer pod credential of the first attempt expires meanwhile.
// With CONTROL=1, the outage is the same, but tokens last an hour.
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

const POST_COUNT = 8;

await h.runScenario(async () => {
  const { LtqClient } = await support.importWorkspace('typescript');
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  const webId = `${origin}/alice/card#me`;
  const isValid = ({ authorization }) => authorization && JSON.parse(Buffer.from(authorization.split('.')[1], 'base64url')).exp * 1000 > Date.now();
  await h.startServer(origin, (request, response) => {
    if (!isValid(request.headers)) return response.writeHead(401, { 'www-authenticate': 'Bearer error="invalid_token"' }).end();
    h.sendTurtle(response, request.url.endsWith('/index')
      ? Array.from({ length: POST_COUNT }, (_, index) => `<> <urn:x:post> <${index}> .`).join('\n') : '<> <urn:x:text> "private" .', { 'cache-control': 'private' });
  });
  const cluster = await h.startCluster({ hasIssuer: true });
  const balancer = await support.startTcpBalancer(h.BASE_PORT + 5, cluster.nodes);
  const signInToken = issuer.mintToken(webId);
  const createCredential = lifetimeSeconds => ({ type: 'bearer', token: issuer.mintToken(webId, { exp: Math.floor(Date.now() / 1000) + lifetimeSeconds }) });
  // The session renews its pod token 3 s before the expiry, so getPodCredential never returns an expired one.
  let credential = createCredential(h.IS_CONTROL ? 3600 : 5);
  setTimeout(() => { credential = createCredential(3600); }, 2000);
  balancer.isRefusing = true;
  setTimeout(() => { balancer.isRefusing = false; }, 12_000);

  const client = new LtqClient({ servers: [balancer.url], getToken: () => signInToken, getPodCredential: () => credential });
  const stream = client.streamQuery({ query: `SELECT ?text { <${origin}/alice/index> <urn:x:post> ?post . ?post <urn:x:text> ?text }` });
  let end;
  for await (const event of stream) if (event.type === 'end') end = event;
  return stream.rows.length === POST_COUNT ? [] : [`expected ${POST_COUNT} rows, got ${stream.rows.length}, ${end.status} with ${JSON.stringify(end.reasons)}`];
});

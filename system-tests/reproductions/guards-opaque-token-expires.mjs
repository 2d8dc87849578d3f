// An answer is partial if ltq had no usable credential for a private document.
// Trigger: a token that is no JWT has expired, and the pod answers 404 to those who may not read. With CONTROL=1, it is a JWT.
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const expiredToken = h.IS_CONTROL ? g.mintToken(g.generateKey(), h.ISSUER, `${origin}/alice/card#me`, { exp: 1 }) : 'expired';
  await h.startServer(origin, (request, response) => request.headers.authorization === 'Bearer valid'
    ? h.sendTurtle(response, '<#it> <urn:x:value> "private" .', { 'cache-control': 'private' })
    : response.writeHead(404, { vary: 'Authorization' }).end());
  const [node] = (await h.startCluster({ nodeCount: 1 })).nodes;
  const submitQuery = (token, expiresAt) => h.runQuery(node, g.createRequest([`${origin}/alice/notes`], { podCredential: { type: 'bearer', token, expiresAt } }));

  if ((await submitQuery('valid', h.MAX_EXPIRY)).rows.length !== 1) throw new Error('the valid token reads nothing');
  const { status, json } = await submitQuery(expiredToken);
  if (!h.IS_CONTROL && !(status === 400 && json.detail.includes('podCredential.expiresAt'))) return [`HTTP ${status} without expiresAt, expected 400`];
  const { end } = await submitQuery(expiredToken, new Date(Date.now() - 60_000).toISOString());
  return end.status === 'complete' ? [`complete, with the private document as ${end.counts.absent} absent`] : [];
});

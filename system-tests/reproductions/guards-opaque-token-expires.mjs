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
  const submitQuery = token => h.runQuery(node, g.createRequest([`${origin}/alice/notes`], { podCredential: { type: 'bearer', token } }));

  if ((await submitQuery('valid')).rows.length !== 1) throw new Error('the valid token reads nothing');
  const { end } = await submitQuery(expiredToken);
  return end.status === 'complete' ? [`complete, with the private document as ${end.counts.absent} absent`] : [];
});

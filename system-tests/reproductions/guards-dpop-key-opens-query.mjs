// Without sign-in, a query's private rows need its credential.
// Trigger: the caller has the query's id and private key, and signs a token for its user itself. With CONTROL=1, it has another key.
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const webId = `${origin}/alice/card#me`;
  const key = g.generateKey();
  const token = (await h.startIssuer()).mintToken(webId, { cnf: { jkt: key.thumbprint } });
  await h.startServer(origin, (request, response) => request.headers.authorization === `DPoP ${token}`
    ? h.sendTurtle(response, '<#it> <urn:x:value> "private" .', { 'cache-control': 'private' })
    : response.writeHead(401).end());
  const [node] = (await h.startCluster({ nodeCount: 1, options: ['--allow-origin', h.ISSUER] })).nodes;
  const { id, rows } = await h.runQuery(node, g.createRequest([`${origin}/alice/notes`], { podCredential: { type: 'dpop', token, privateJwk: key.privateJwk } }));
  if (rows.length !== 1) throw new Error('the credential reads nothing');

  const callerKey = h.IS_CONTROL ? g.generateKey() : key;
  const credential = { type: 'dpop', token: g.mintToken(callerKey, h.ISSUER, webId), privateJwk: callerKey.privateJwk };
  const { status } = await h.callApi(`${node.url}/v1/queries/${id}/rows`, { headers: { 'ltq-pod-credential': JSON.stringify(credential) } });
  return status === 200 ? ['a token that the issuer never signed opens the rows'] : [];
});

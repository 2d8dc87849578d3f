// Promise P20: a required document that is `absent` is no error. P7: `credential_rejected` names a rejected credential.
// The token is valid and no JWT. The private profile links to a required block list that does not exist.
// Trigger: the pod answers 503 to the second credentialed request for the profile, which the query has read already. With CONTROL=1, it does not.
import * as h from './harness.mjs';

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  let readCount = 0;
  const requests = [];
  await h.startServer(origin, (request, response) => {
    if (request.headers.authorization !== 'Bearer opaque') response.writeHead(401).end();
    else if (request.url !== '/alice/card') response.writeHead(404).end();
    else if (++readCount === 2 && !h.IS_CONTROL) response.writeHead(503).end();
    else h.sendTurtle(response, '<#it> <urn:x:value> 1 ; <urn:x:blocks> <blocks#it> .', { 'cache-control': 'private' });
    requests.push(`${request.url}${request.headers.authorization ? '' : ' (anonymous)'}: ${response.statusCode}`);
  });
  const [node] = (await h.startCluster()).nodes;
  const { end, failure, rows, text } = await h.runQuery(node, {
    query: `SELECT ?value { <${origin}/alice/card#it> <urn:x:value> ?value }`, required: '<urn:x:blocks>', podCredential: { type: 'bearer', token: 'opaque', expiresAt: h.MAX_EXPIRY } });
  if (!end && !failure) throw new Error(`expected an end or error event, got ${text}`);
  console.log(end?.status ?? JSON.stringify(failure), `${rows.length} rows;`, requests.join(', '));
  return failure ? [`the query failed with ${failure.code}`] : [];
});

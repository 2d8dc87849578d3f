// Without sign-in, a client that has the query's first credential must not depend on the token's issuer.
// The client renews its DPoP token, the issuer stops, and the query's node is killed.
// Trigger: the client has a `fetch` option that only calls the global one. With CONTROL=1, it has none.
import * as h from './harness.mjs';
import { createDpopKey, importWorkspace } from './clients-support.mjs';

const DOCUMENT_COUNT = 20;

await h.runScenario(async () => {
  const { LtqClient } = await importWorkspace('typescript');
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  const { privateJwk, thumbprint } = createDpopKey();
  const createCredential = () => ({ type: 'dpop', privateJwk, token: issuer.mintToken(`${origin}/alice/card#me`, { cnf: { jkt: thumbprint } }) });
  await h.startServer(origin, async (request, response) => {
    if (!request.headers.authorization) return response.writeHead(401).end();
    await h.sleep(300);
    const index = Number(request.url.split('/').pop());
    h.sendTurtle(response, `<> <urn:x:value> ${index} .${index + 1 < DOCUMENT_COUNT ? ` <> <urn:x:next> <${index + 1}> .` : ''}`, { 'cache-control': 'private' });
  });
  const { nodes } = await h.startCluster({ options: ['--allow-origin', h.ISSUER] });
  const firstCredential = createCredential();
  let credential = firstCredential;
  const client = new LtqClient({ servers: nodes.map(node => node.url), getPodCredential: () => credential, retryTimeoutMs: 25_000,
    ...(h.IS_CONTROL ? {} : { fetch: (url, init) => fetch(url, init) }) });

  let id;
  let rowCount = 0;
  try {
    for await (const event of client.streamQuery({ query: `SELECT ?value { <${origin}/alice/0> <urn:x:next>*/<urn:x:value> ?value }`, timeoutMs: 60_000 })) {
      id ??= event.id;
      if (event.type === 'end') console.log(`end: ${event.status}, ${rowCount} rows`);
      if (event.type !== 'row' || ++rowCount !== 3) continue;
      credential = createCredential();
      issuer.server.close();
      issuer.server.closeAllConnections();
      const { json } = await h.callApi(`${nodes[0].url}/v1/queries/${id}`, { headers: { 'ltq-pod-credential': JSON.stringify(firstCredential) } });
      await h.killMember(nodes.find(node => node.id === json.node));
    }
  } catch (error) {
    if (rowCount < 3 || !error.code) throw error;
    return [`the stream failed after ${rowCount} of ${DOCUMENT_COUNT} rows: ${error.code}, ${error.message}`];
  }
  return rowCount === DOCUMENT_COUNT ? [] : [`the stream had ${rowCount} of ${DOCUMENT_COUNT} rows`];
});

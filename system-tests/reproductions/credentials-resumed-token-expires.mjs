// Without sign-in, a client that has resumed its user's query must keep it while its session is valid.
// A second client (a reloaded page) resumes a running query with the renewed DPoP token, and later renews it again.
// Trigger: the token with which it resumed expires. With CONTROL=1, that token is still renewed, but stays unexpired.
// The query's node is killed at row 22. With NO_CRASH=1 it is not, and only the manifest is lost.
import * as h from './harness.mjs';
import { createDpopKey, importWorkspace } from './clients-support.mjs';

const DOCUMENT_COUNT = 30;

await h.runScenario(async () => {
  const { LtqClient } = await importWorkspace('typescript');
  const origin = h.getPodOrigin();
  const webId = `${origin}/alice/card#me`;
  const issuer = await h.startIssuer();
  const { privateJwk, thumbprint } = createDpopKey();
  const createCredential = lifetimeSeconds => ({ type: 'dpop', privateJwk,
    token: issuer.mintToken(webId, { exp: Math.floor(Date.now() / 1000) + lifetimeSeconds, cnf: { jkt: thumbprint } }) });
  await h.startServer(origin, async (request, response) => {
    const token = request.headers.authorization?.split(' ')[1];
    if (!token || JSON.parse(Buffer.from(token.split('.')[1], 'base64url')).exp * 1000 <= Date.now()) return response.writeHead(401).end();
    await h.sleep(500);
    const index = Number(request.url.split('/').pop());
    h.sendTurtle(response, `<> <urn:x:value> ${index} .${index + 1 < DOCUMENT_COUNT ? ` <> <urn:x:next> <${index + 1}> .` : ''}`, { 'cache-control': 'private' });
  });
  const { nodes } = await h.startCluster({ options: ['--allow-origin', h.ISSUER] });
  const request = { query: `SELECT ?value { <${origin}/alice/0> <urn:x:next>*/<urn:x:value> ?value }`, timeoutMs: 60_000 };
  let credential = createCredential(3600);
  const createClient = () => new LtqClient({ servers: nodes.map(node => node.url), getPodCredential: () => credential });

  let id;
  for await (const event of createClient().streamQuery(request)) {
    id ??= event.id;
    if (event.type === 'row') break;
  }

  credential = createCredential(h.IS_CONTROL ? 3601 : 6);
  const client = createClient();
  const renewal = h.sleep(3000).then(() => { credential = createCredential(3602); });
  const violations = [];
  let rowCount = 0;
  try {
    for await (const event of client.resumeQuery(id)) {
      if (event.type === 'row' && ++rowCount === 22 && process.env.NO_CRASH !== '1') {
        const { json } = await h.callApi(`${nodes[0].url}/v1/queries/${id}`, { headers: { 'ltq-pod-credential': JSON.stringify(credential) } });
        await h.killMember(nodes.find(node => node.id === json.node));
      }
      if (event.type === 'end') console.log(`end: ${event.status}, ${rowCount} rows`);
    }
  } catch (error) {
    if (rowCount === 0) throw error;
    violations.push(`the stream failed after ${rowCount} of ${DOCUMENT_COUNT} rows: ${error.code}, ${error.message}`);
  }
  await renewal;
  await client.getManifest(id).catch(error => violations.push(`getManifest failed: ${error.code}, ${error.message}`));
  console.log(`a third client with the same session reads the status: ${await createClient().getStatus(id).then(() => 'yes', error => error.code)}`);
  return violations;
});

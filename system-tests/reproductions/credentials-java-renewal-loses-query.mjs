// Without sign-in, a Java client with a valid DPoP session must read its query and manifest through a node's crash.
// Trigger, by default: it has resumed with a renewed token, which expires after the next renewal. With CONTROL=1, that token stays unexpired.
// With CASE=issuer: it has submitted the query itself, and the issuer stops after a renewal. With CONTROL=1, the issuer keeps running.
import { readFileSync } from 'node:fs';
import * as h from './harness.mjs';
import { createCredentialWriter, createTemporaryDirectory, runJava } from './clients-support.mjs';

const DOCUMENT_COUNT = 50;
const IS_ISSUER_CASE = process.env.CASE === 'issuer';

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  const file = `${createTemporaryDirectory()}/credential.json`;
  const writeCredential = createCredentialWriter(issuer, `${origin}/alice/card#me`, file);
  await h.startServer(origin, async (request, response) => {
    if (!request.headers.authorization) return response.writeHead(401).end();
    await h.sleep(500);
    const index = Number(request.url.split('/').pop());
    h.sendTurtle(response, `<> <urn:x:value> ${index} .${index + 1 < DOCUMENT_COUNT ? ` <> <urn:x:next> <${index + 1}> .` : ''}`, { 'cache-control': 'private' });
  });
  const { nodes } = await h.startCluster({ options: ['--allow-origin', h.ISSUER] });
  const query = `SELECT ?value { <${origin}/alice/0> <urn:x:next>*/<urn:x:value> ?value }`;
  writeCredential(3600);
  const firstCredential = readFileSync(file, 'utf8');
  let id;
  if (!IS_ISSUER_CASE) {
    h.runQuery(nodes[0], { query, timeoutMs: 60_000, podCredential: JSON.parse(firstCredential) }, { onEvent: event => { id ??= event.id; } });
    await h.waitUntil(() => id, 30_000, 'the query to be accepted');
    writeCredential(h.IS_CONTROL ? 3601 : 18);
  }
  async function killExecutor() {
    const { json } = await h.callApi(`${nodes[0].url}/v1/queries/${id}`, { headers: { 'ltq-pod-credential': firstCredential } });
    await h.killMember(nodes.find(node => node.id === json.node));
  }
  let rowCount = 0;
  const { lines } = await runJava(new URL('credentials-RenewingClient.java', import.meta.url).href, [nodes.map(node => node.url).join(), file, id ?? '-', query], { onLine: line => {
    if (line.startsWith('Accepted')) id = line.split(' ')[1];
    if (line !== 'Row') return;
    if (++rowCount === 2) {
      writeCredential(3602);
      if (IS_ISSUER_CASE && !h.IS_CONTROL) { issuer.server.close(); issuer.server.closeAllConnections(); }
    }
    if (rowCount === (IS_ISSUER_CASE ? 5 : 42)) killExecutor();
  } });
  if (rowCount < 5) throw new Error(`the client stopped before the trigger: ${lines.at(-1)}`);
  return rowCount === DOCUMENT_COUNT && lines.at(-1).startsWith('Manifest') ? [] : [`after ${rowCount} of ${DOCUMENT_COUNT} rows: ${lines.at(-1)}`];
});

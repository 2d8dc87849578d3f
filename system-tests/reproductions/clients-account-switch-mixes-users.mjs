// Promises B4, P81: a document fetched with one user's credential never appears in another user's answer.
// Trigger: on a cluster without an issuer, the app's account changes from Alice to Bob during her query. With CONTROL=1, her token is renewed instead.
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

const DOCUMENT_COUNT = 40;

await h.runScenario(async () => {
  const { LtqClient } = await support.importWorkspace('typescript');
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  const getWebId = name => `${origin}/${name}/card#me`;
  // Carol's posts with even numbers are for Alice, and the others for Bob.
  await h.startServer(origin, (request, response) => {
    if (request.url.endsWith('/index')) return h.sendTurtle(response, Array.from({ length: DOCUMENT_COUNT }, (_, index) => `<> <urn:x:post> <${index}> .`).join('\n'));
    const reader = Number(request.url.split('/').at(-1)) % 2 === 0 ? 'alice' : 'bob';
    if (issuer.getWebId(request.headers) !== getWebId(reader)) return response.writeHead(403).end();
    h.sendTurtle(response, `<> <urn:x:text> "only for ${reader}" .`, { 'cache-control': 'private' });
  });
  const servers = (await h.startCluster()).nodes.map(node => node.url);
  const createCredential = name => ({ type: 'bearer', token: issuer.mintToken(getWebId(name)) });
  const alicesCredential = createCredential('alice');
  let currentCredential = alicesCredential;
  const client = new LtqClient({ servers, getPodCredential: () => currentCredential });
  const stream = client.streamQuery({ query: `SELECT ?text { <${origin}/carol/index> <urn:x:post> ?post . ?post <urn:x:text> ?text }` });
  try {
    for await (const event of stream) {
      if (event.type === 'row' && event.offset === 2) currentCredential = createCredential(h.IS_CONTROL ? 'alice' : 'bob');
    }
  } catch (error) {
    console.log(`the stream threw ${error.code}`);
  }

  // Alice reads her result elsewhere, with nothing but its id and her own credential.
  const page = await h.waitUntil(async () => (await h.callApi(`${servers[0]}/v1/queries/${stream.id}/rows?limit=${DOCUMENT_COUNT}`,
    { headers: { 'ltq-pod-credential': JSON.stringify(alicesCredential) } })).json?.rows, 30_000, 'the rows');
  const countRows = (rows, name) => rows.filter(row => row.text.value === `only for ${name}`).length;
  if (countRows(page, 'alice') === 0) throw new Error("expected some of Alice's rows");
  return countRows(page, 'bob') === 0 ? [] : [`Alice's credential reads ${countRows(page, 'bob')} rows that are only for Bob, beside ${countRows(page, 'alice')} of hers`];
});

// Promises B4, P81: a document fetched with one user's credential never appears in another user's answer.
// Trigger: on a cluster without an issuer, the session of the Java client changes from Alice to Bob during her query.
// The client runs in `ltq query --sign-in`, whose session is its credential file. With CONTROL=1, Alice's token is renewed instead.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { createInterface } from 'node:readline';
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

const DOCUMENT_COUNT = 60;

await h.runScenario(async () => {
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
  const [node] = (await h.startCluster()).nodes;
  const credentialFile = `${support.createTemporaryDirectory()}/credential.json`;
  const [writeAlicesCredential, writeBobsCredential] = ['alice', 'bob'].map(name => support.createCredentialWriter(issuer, getWebId(name), credentialFile));
  writeAlicesCredential(3600);
  const alicesCredential = readFileSync(credentialFile, 'utf8');

  const command = spawn('bin/ltq', ['query', '--server', node.url, '--sign-in', '--credential-file', credentialFile, '--format', 'ndjson', '--timeout-ms', '60000',
    `SELECT ?text { <${origin}/carol/index> <urn:x:post> ?post . ?post <urn:x:text> ?text }`], { stdio: ['ignore', 'pipe', 'inherit'], timeout: 90_000 });
  h.addCleanup(() => command.kill('SIGKILL'));
  let id;
  createInterface(command.stdout).on('line', line => {
    const event = JSON.parse(line);
    if (event.type === 'accepted') id = event.id;
    if (event.type === 'row' && event.offset === 2) (h.IS_CONTROL ? writeAlicesCredential : writeBobsCredential)(3700);
  });
  await once(command, 'close');

  // Alice reads her result elsewhere, with nothing but its id and her own credential.
  const rows = await h.waitUntil(async () => (await h.callApi(`${node.url}/v1/queries/${id}/rows?limit=${DOCUMENT_COUNT}`,
    { headers: { 'ltq-pod-credential': alicesCredential } })).json?.rows, 30_000, 'the rows');
  const countRows = name => rows.filter(row => row.text.value === `only for ${name}`).length;
  if (countRows('alice') === 0) throw new Error("expected some of Alice's rows");
  return countRows('bob') === 0 ? [] : [`Alice's credential reads ${countRows('bob')} rows that are only for Bob, beside ${countRows('alice')} of hers`];
});

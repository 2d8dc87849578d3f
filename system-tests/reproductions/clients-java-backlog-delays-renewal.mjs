// Promises P152, P72: DpopSignIn passes a renewed token on to a running query.
// Trigger: the app takes 10 ms for each row, and one document gives 2,000 rows. With CONTROL=1, it takes no time.
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

const DOCUMENT_COUNT = 150;
const ARCHIVE_ROW_COUNT = 2000;
const LIFETIME_SECONDS = 12;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  const createLines = (count, formatLine) => Array.from({ length: count }, (_, index) => formatLine(index)).join('\n');
  await h.startServer(origin, (request, response) => {
    if (support.serveProfile(request, response)) return;
    const token = request.headers.authorization?.split(' ')[1];
    if (!token || JSON.parse(Buffer.from(token.split('.')[1], 'base64url')).exp <= Date.now() / 1000) return response.writeHead(401).end();
    h.sendTurtle(response, request.url.endsWith('/index')
      ? `${createLines(DOCUMENT_COUNT, index => `<> <urn:x:post> <post${index}> .`)}
         ${createLines(ARCHIVE_ROW_COUNT, index => `<> <urn:x:post> <#old${index}> . <#old${index}> <urn:x:text> "old ${index}" .`)}`
      : `<> <urn:x:text> "${request.url}" .`, { 'cache-control': 'private' });
  });
  const [node] = (await h.startCluster({ hasIssuer: true })).nodes;
  const credentialFile = `${support.createTemporaryDirectory()}/credential.json`;
  const writeCredential = support.createCredentialWriter(issuer, `${origin}/alice/card#me`, credentialFile);
  writeCredential(LIFETIME_SECONDS);
  const renewalTimer = setInterval(writeCredential, 1000 * LIFETIME_SECONDS / 3, LIFETIME_SECONDS);
  h.addCleanup(() => clearInterval(renewalTimer));
  const { lines } = await support.runJava(import.meta.resolve('./clients-SlowConsumer.java'),
    [node.url, credentialFile, h.IS_CONTROL ? '0' : '10', `SELECT ?text { <${origin}/alice/index> <urn:x:post> ?post . ?post <urn:x:text> ?text }`]);
  const expectedCount = DOCUMENT_COUNT + ARCHIVE_ROW_COUNT;
  console.log(lines.join('\n'));
  if (lines.at(-1)?.includes('CREDENTIAL_REJECTED')) return [`the session had a valid token at all times, but the query ended with ${lines.at(-1)}, expected ${expectedCount} rows`];
  if (!lines.at(-1)?.startsWith(`END COMPLETE rowCount=${expectedCount} `)) throw new Error(`unexpected last line: ${lines.at(-1)}`);
  return [];
});

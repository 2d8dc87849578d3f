// Promises P147, P153: a client loses no row, and a token's renewal does not disturb a stream.
// Trigger: the token is renewed while the app still reads the rows of a query whose retention has ended. With CONTROL=1, the token needs no renewal.
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

const ROW_COUNT = 400;
const ROW_DELAY_MS = 100;
// The ratio of the defaults: a retention of 300 s, and the 600 s of Community Solid Server's tokens.
const RETENTION_SECONDS = 10;
const LIFETIME_SECONDS = h.IS_CONTROL ? 3600 : 20;

await h.runScenario(async () => {
  const { LtqClient } = await support.importWorkspace('typescript');
  const { createPodAccess } = await support.importWorkspace('solid');
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  await h.startServer(origin, (request, response) => support.serveProfile(request, response)
    || h.sendTurtle(response, Array.from({ length: ROW_COUNT }, (_, index) => `<#it> <urn:x:value> ${index} .`).join('\n')));
  const servers = (await h.startCluster({ hasIssuer: true, options: ['--retention', `${RETENTION_SECONDS}s`] })).nodes.map(node => node.url);
  const dpopKey = support.createDpopKey();
  const createTokens = async () => ({ dpopKey,
    accessToken: issuer.mintToken(`${origin}/alice/card#me`, { exp: Math.floor(Date.now() / 1000) + LIFETIME_SECONDS, cnf: { jkt: dpopKey.thumbprint } }) });
  // The backend example of docs/apps/solid.md.
  const access = await createPodAccess(await createTokens(), createTokens);
  const client = new LtqClient({ servers, fetch: access.fetch, getPodCredential: access.getCredential });
  let rowCount = 0;
  try {
    for await (const event of client.streamQuery({ query: `SELECT * { <${origin}/alice/data#it> <urn:x:value> ?value }` })) {
      if (event.type !== 'row') continue;
      rowCount++;
      await h.sleep(ROW_DELAY_MS);
    }
  } catch (error) {
    if (error.code !== 'query_not_found') throw error;
    return [`without any fault, the stream threw query_not_found after ${rowCount} of ${ROW_COUNT} rows`];
  }
  if (rowCount !== ROW_COUNT) throw new Error(`expected ${ROW_COUNT} rows, got ${rowCount}`);
  return [];
});

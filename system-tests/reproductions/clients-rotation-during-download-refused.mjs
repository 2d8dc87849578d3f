// Promise P89: a valid token is accepted. Trigger: the issuer rotates its key while its response to a node's periodic key download is under way.
// With CONTROL=1, it rotates the key after that response has arrived.
import * as h from './harness.mjs';
import { createRequest, generateKey } from './guards-support.mjs';
import { startProvider } from './clients-provider-support.mjs';

const REFRESH_AGE_MS = 61_000;
const ISSUER_DELAY_MS = 400;

await h.runScenario(async () => {
  const provider = await startProvider({ getDelayMs: request => request.url === '/jwks' ? ISSUER_DELAY_MS : 0 });
  const cluster = await h.startCluster({ hasIssuer: true });
  const submitQuery = () => h.runQuery(cluster.nodes[0], createRequest([`${h.getPodOrigin()}/alice/document`]), { token: provider.mintToken('alice') });
  if ((await submitQuery()).status !== 201) throw new Error('the first query was refused');
  await h.sleep(REFRESH_AGE_MS);
  const downloadStart = new Promise(resolve => { provider.intercept = request => void (request.url === '/jwks' && resolve()); });
  await Promise.all([submitQuery(), downloadStart]);
  if (h.IS_CONTROL) await h.sleep(2 * ISSUER_DELAY_MS);
  provider.keys.push(generateKey());
  const response = await submitQuery();
  return response.status === 401 ? [`a token that is signed with a published key got ${response.text}`] : [];
});

// Promises P91, P71: valid DPoP users can sign in. Trigger: new users arrive faster than the one origin of their WebIDs may be asked.
// The pod limit allows about 8 of these lookups a second. With CONTROL=1, 6 users arrive per second instead of 15.
import { randomUUID } from 'node:crypto';
import * as h from './harness.mjs';
import { createRequest, generateKey } from './guards-support.mjs';
import { startProvider } from './clients-provider-support.mjs';

const USERS_PER_SECOND = Number(process.env.USERS_PER_SECOND ?? (h.IS_CONTROL ? 6 : 15));
const DURATION_SECONDS = 40;
const MEASURED_SECONDS = 20;

await h.runScenario(async () => {
  const provider = await startProvider({ getDelayMs: () => 200 });
  // As at a provider whose WebIDs have a host of their own, this origin has profiles and no storage.
  const profileOrigin = h.getPodOrigin(2);
  const profileServer = await h.startServer(profileOrigin, (request, response) => setTimeout(() =>
    h.sendTurtle(response, `<#me> <http://www.w3.org/ns/solid/terms#oidcIssuer> <${h.ISSUER}> .`), 200));
  const cluster = await h.startCluster({ hasIssuer: true, options: ['--allow-origin', profileOrigin] });
  const key = generateKey();
  function submitQuery(name, node) {
    const token = provider.mintToken(name, { webid: `${profileOrigin}/${name}#me`, cnf: { jkt: key.thumbprint } });
    const proof = key.signJwt({ typ: 'dpop+jwt', jwk: key.publicJwk }, { jti: randomUUID(), iat: Math.floor(Date.now() / 1000), htm: 'POST', htu: `${node.url}/v1/queries` });
    return h.runQuery(node, createRequest([`${h.getPodOrigin()}/${name}/card`]), { headers: { authorization: `DPoP ${token}`, dpop: proof } });
  }
  for (const node of cluster.nodes) {
    const response = await submitQuery(node.id, node);
    if (response.status !== 201) throw new Error(`the first sign-in failed: ${response.text}`);
  }
  const startMs = performance.now();
  const pendingResponses = [];
  for (let index = 0; index < USERS_PER_SECOND * DURATION_SECONDS; index++) {
    await h.sleep(Math.max(0, startMs + 1000 * index / USERS_PER_SECOND - performance.now()));
    pendingResponses.push(submitQuery(`user${index}`, cluster.nodes[index % 3]));
  }
  const endMs = performance.now();
  const responses = await Promise.all(pendingResponses);
  // The last 5 s are left out, because no later lookup competes with them.
  const measured = responses.slice(-USERS_PER_SECOND * (MEASURED_SECONDS + 5), -USERS_PER_SECOND * 5);
  const acceptedCount = measured.filter(response => response.status === 201).length;
  const servedCount = profileServer.arrivals.filter(arrival => arrival.timeMs > endMs - 1000 * MEASURED_SECONDS && arrival.timeMs <= endMs).length;
  const summary = `${acceptedCount} of ${measured.length} users signed in within ${MEASURED_SECONDS} s, while the server delivered ${servedCount} profiles`;
  console.log(summary);
  return acceptedCount < servedCount / 2 ? [`${summary}: ${measured.find(response => response.status !== 201).text}`] : [];
});

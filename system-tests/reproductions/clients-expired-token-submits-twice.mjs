// docs/apps/clients.md: "no query is submitted twice".
// Trigger: on a cluster without an issuer, a submission's responses are lost until its bearer token has expired or, if it is no JWT, changed.
// With CONTROL=1, the responses are lost too, but the first JWT lasts an hour and the opaque token stays.
import { writeFileSync } from 'node:fs';
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

const OUTAGE_SECONDS = 10;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const webId = `${origin}/alice/card#me`;
  const issuer = await h.startIssuer();
  await h.startServer(origin, (request, response) => h.sendTurtle(response, '<#me> <urn:x:name> "Alice" .'));
  const [node] = (await h.startCluster()).nodes;

  /** Drops the first response and all before `outageEndMs`. The session has `renewedToken` after the first attempt. */
  async function countStartedQueries(proxyOrigin, firstToken, renewedToken, outageEndMs = 0) {
    const tokenFile = `${support.createTemporaryDirectory()}/token`;
    writeFileSync(tokenFile, firstToken);
    const locations = await support.startLossyProxy(proxyOrigin, node, submissionIndex => {
      if (submissionIndex === 0) writeFileSync(tokenFile, renewedToken);
      return submissionIndex === 0 || Date.now() < outageEndMs;
    });
    const { exitCode } = await support.runJava('clients-RenewedSubmission.java', [proxyOrigin, tokenFile, `SELECT * { <${webId}> <urn:x:name> ?name }`]);
    if (exitCode !== 0 || locations.length < 2 || !locations[0]) throw new Error(`expected at least two submissions and exit code 0, got ${JSON.stringify(locations)} and ${exitCode}`);
    return new Set(locations).size;
  }

  const outageEndSeconds = Math.floor(Date.now() / 1000) + OUTAGE_SECONDS;
  const firstJwt = issuer.mintToken(webId, h.IS_CONTROL ? {} : { exp: outageEndSeconds - 2 });
  const queryCounts = {
    'a JWT': await countStartedQueries(h.getPodOrigin(5), firstJwt, issuer.mintToken(webId), outageEndSeconds * 1000),
    'an opaque token': await countStartedQueries(h.getPodOrigin(6), 'opaque-token-1', h.IS_CONTROL ? 'opaque-token-1' : 'opaque-token-2'),
  };
  return Object.entries(queryCounts).filter(([, queryCount]) => queryCount > 1)
    .map(([tokenType, queryCount]) => `one submitQuery with ${tokenType} started ${queryCount} queries`);
});

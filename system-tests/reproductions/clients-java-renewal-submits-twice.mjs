// docs/apps/clients.md: "no query is submitted twice".
// Trigger: on a cluster without an issuer, a submission's response is lost and the session renews its bearer pod credential before the retry.
// With CONTROL=1, the response is lost too, but the token stays.
import { writeFileSync } from 'node:fs';
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  await h.startServer(origin, (request, response) => h.sendTurtle(response, '<#me> <urn:x:name> "Alice" .'));
  const [node] = (await h.startCluster()).nodes;
  const tokenFile = `${support.createTemporaryDirectory()}/token`;
  const writeToken = () => writeFileSync(tokenFile, issuer.mintToken(`${origin}/alice/card#me`));
  writeToken();

  const proxyOrigin = h.getPodOrigin(5);
  const locations = await support.startLossyProxy(proxyOrigin, node, submissionIndex => {
    if (submissionIndex === 0 && !h.IS_CONTROL) writeToken();
    return submissionIndex === 0;
  });
  const { exitCode } = await support.runJava(new URL('clients-RenewedSubmission.java', import.meta.url).href,
    [proxyOrigin, tokenFile, `SELECT * { <${origin}/alice/card#me> <urn:x:name> ?name }`]);
  if (exitCode !== 0 || locations.length < 2 || !locations[0]) throw new Error(`expected two submissions and exit code 0, got ${JSON.stringify(locations)} and ${exitCode}`);
  return new Set(locations).size === 1 ? [] : [`one submitQuery started ${new Set(locations).size} queries`];
});

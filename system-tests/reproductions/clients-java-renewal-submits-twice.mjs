// docs/apps/clients.md: "no query is submitted twice".
// Trigger: on a cluster without an issuer, a submission's response is lost and the session renews its bearer pod credential before the retry.
// With CONTROL=1, the response is lost too, but the token stays.
import { writeFileSync } from 'node:fs';
import { request as createRequest } from 'node:http';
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

  const locations = [];
  const proxyOrigin = h.getPodOrigin(5);
  await h.startServer(proxyOrigin, (request, response) => request.pipe(createRequest(node.url + request.url, { method: request.method, headers: request.headers }, upstream => {
    if (request.url === '/v1/queries' && upstream.statusCode < 300 && locations.push(upstream.headers.location) === 1) {
      if (!h.IS_CONTROL) writeToken();
      upstream.destroy();
      return response.destroy();
    }
    upstream.pipe(response.writeHead(upstream.statusCode, upstream.headers));
  })));
  const { exitCode } = await support.runJava(new URL('clients-RenewedSubmission.java', import.meta.url).href,
    [proxyOrigin, tokenFile, `SELECT * { <${origin}/alice/card#me> <urn:x:name> ?name }`]);
  if (exitCode !== 0 || locations.length < 2 || !locations[0]) throw new Error(`expected two submissions and exit code 0, got ${JSON.stringify(locations)} and ${exitCode}`);
  return new Set(locations).size === 1 ? [] : [`one submitQuery started ${new Set(locations).size} queries`];
});

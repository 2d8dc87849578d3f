// Promises P93 and P89: one user's request neither fails nor slows other users' requests, and a valid token is accepted.
// Trigger: one user's query has seeds on the origin of a listed issuer that answer 429, answer 503, or never answer.
// The control gives that query seeds that answer 200. Discovery and the key set answer 200 at once throughout.
// The issuers then rotate their keys. With WAIT=1 they do not, and the script waits for the five minutes of the known keys.
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

await h.runScenario(async () => {
  const podOrigin = h.getPodOrigin(1);
  await h.startServer(podOrigin, (request, response) => h.sendTurtle(response, '<#it> <urn:x:value> "post" .'));
  const issuers = [
    { description: 'one 429 with Retry-After', paths: ['/limited'] },
    { description: 'one 503 with Retry-After', paths: ['/maintenance'] },
    { description: '20 requests without a response', paths: g.createRange(20, index => `/silent/${index}`) },
  ].map((issuer, index) => ({ ...issuer, origin: h.getPodOrigin(2 + index), key: g.generateKey() }));
  for (const issuer of issuers) {
    issuer.server = await h.startServer(issuer.origin, (request, response) => {
      if (request.url === '/.well-known/openid-configuration') g.sendJson(response, { issuer: issuer.origin, jwks_uri: `${issuer.origin}/jwks` });
      else if (request.url === '/jwks') g.sendJson(response, { keys: [{ ...issuer.key.publicJwk, kid: issuer.key.keyId }] });
      else if (h.IS_CONTROL) h.sendTurtle(response, '<#it> <urn:x:value> "page" .');
      else if (request.url === '/limited') response.writeHead(429, { 'retry-after': '600' }).end();
      else if (request.url === '/maintenance') response.writeHead(503, { 'retry-after': '600' }).end();
    });
  }
  // --allow-origin gives a loopback issuer the standing that every issuer at a public HTTPS address has by default.
  const cluster = await h.startCluster({ origins: [podOrigin], options: issuers.flatMap(({ origin }) => ['--issuer', origin, '--allow-origin', origin]) });
  const runUserQuery = (node, issuer, user, seeds, fields, options) => h.runQuery(node, g.createRequest(seeds, fields),
    { token: g.mintToken(issuer.key, issuer.origin, `${podOrigin}/${user}/profile#me`), ...options });
  const runAliceQueries = issuer => Promise.all(cluster.nodes.map(node => runUserQuery(node, issuer, 'alice', [`${podOrigin}/alice/post`])));

  const violations = [];
  await Promise.all(issuers.map(async issuer => {
    await h.waitUntil(async () => (await runAliceQueries(issuer)).every(result => result.end?.status === 'complete'), 60_000, 'the first sign-in');
    runUserQuery(cluster.nodes[0], issuer, 'bob', issuer.paths.map(path => issuer.origin + path), { timeoutMs: 600_000, fetchTimeoutMs: 600_000 }, { timeoutMs: 600_000 });
    await h.waitUntil(() => issuer.server.arrivals.some(arrival => issuer.paths.includes(arrival.url)), 20_000, "a request of Bob's query");
    await h.sleep(4000);
    if (process.env.WAIT === '1') {
      for (const endMs = Date.now() + 305_000; Date.now() < endMs; await h.sleep(5000)) await runAliceQueries(issuer);
    } else {
      issuer.key = g.generateKey();
    }
    issuer.server.arrivals.length = 0;
    const results = [];
    for (const endMs = Date.now() + 15_000; Date.now() < endMs; await h.sleep(2000)) results.push(...await runAliceQueries(issuer));
    const refusals = results.filter(result => result.status !== 201);
    const summary = `${issuer.description}: ${refusals.length} of ${results.length} queries of Alice were refused in 15 s, `
      + `and the issuer got ${issuer.server.arrivals.filter(arrival => arrival.url === '/jwks').length} requests for its keys`;
    console.log(summary);
    if (refusals.length > results.length / 2) violations.push(`${summary}: ${refusals[0].status} ${refusals[0].json?.detail}`);
  }));
  return violations;
});

// Promises P10 and P84: a fault inside the cluster never makes a working pod `failed`.
// Trigger: a node is paused for 6 s while the cluster waits for the issuer of client credentials: each other node once,
// since any may own the issuer, and then the query's node three times.
// The control has the same pause with a dpop credential, while the node waits for the pods.
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

const RESPONSE_DELAY_MS = 300;

await h.runScenario(async () => {
  const [origin, issuer] = [h.getPodOrigin(1), h.getPodOrigin(2)];
  const issuerServer = await h.startServer(issuer, (request, response) => setTimeout(() => g.sendJson(response, request.url === '/token'
    ? { access_token: 'issued-token', token_type: 'DPoP', expires_in: 600 } : { issuer, token_endpoint: `${issuer}/token` }), RESPONSE_DELAY_MS));
  const pods = await h.startServer(origin, (request, response) =>
    setTimeout(() => h.sendTurtle(response, `<#it> <urn:x:value> "${request.url}" .`), RESPONSE_DELAY_MS));
  const cluster = await h.startCluster({ heap: '512m', options: ['--allow-origin', issuer] });
  const node = cluster.nodes[0];
  const seeds = g.createRange(30, index => `${origin}/pod${index}/profile`);
  const createCredential = clientId => h.IS_CONTROL
    ? { type: 'dpop', token: clientId, privateJwk: g.generateKey().privateJwk, expiresAt: h.MAX_EXPIRY } : { type: 'client_credentials', issuer, clientId, clientSecret: 'secret' };
  await h.runQuery(node, g.createRequest(seeds, { podCredential: createCredential('warm-up') }));

  const violations = [];
  for (const [round, pausedNode] of [...cluster.nodes.slice(1), node, node, node].entries()) {
    await h.sleep(6000);
    const podCredential = createCredential(`client-${round}`);
    const awaitedServer = h.IS_CONTROL ? pods : issuerServer;
    awaitedServer.arrivals.length = 0;
    const pendingResult = h.runQuery(node, g.createRequest(seeds, { podCredential }));
    await h.waitUntil(() => awaitedServer.arrivals.length > 0, 10_000, 'the first request');
    await h.pauseMember(pausedNode, 6000);
    const result = await pendingResult;
    if (!result.end) continue;
    const manifest = await h.getManifest(node, result.id, { headers: { 'ltq-pod-credential': JSON.stringify(podCredential) } });
    const failedEntries = manifest.documents.filter(entry => entry.outcome === 'failed');
    console.log(`round ${round}: ${result.end.status}, ${result.rows.length} of 30 rows, ${failedEntries.length} failed`);
    if (failedEntries.length > 0) violations.push(`${failedEntries.length} documents of working pods are failed: ${JSON.stringify(failedEntries[0])}`);
    if (result.rows.length !== 30) violations.push(`round ${round} has ${result.rows.length} of 30 rows`);
  }
  return violations;
});

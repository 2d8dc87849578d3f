// Promise B9 and plain use: 7 queries a second, each by another user, read one members-only document of a shared pod and meet a dead link in another pod.
// That is below the pod limit, and 6a36ad67 completes all of them. Every token is valid, and no server fails.
// Trigger: the tokens are no JWTs. With CONTROL=1, they are JWTs with `exp`.
import * as h from './harness.mjs';

const QUERIES_PER_SECOND = Number(process.env.RATE ?? 7);
const DURATION_SECONDS = 20;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  let responseCount = 0;
  const server = await h.startServer(origin, (request, response) => setTimeout(() => {
    if (!request.headers.authorization) return response.writeHead(401).end();
    return request.url.endsWith('/news') ? h.sendTurtle(response, `<#it> <urn:x:value> 1 ; <urn:x:next> </user${++responseCount}/deleted#it> .`, { 'cache-control': 'private' }) : response.writeHead(404).end();
  }, 20));
  const { nodes } = await h.startCluster();
  const submitQuery = (pod, index) => h.runQuery(nodes[index % nodes.length], {
    query: `SELECT ?value { <${origin}/${pod}/news#it> <urn:x:next>?/<urn:x:value> ?value }`,
    podCredential: { type: 'bearer', token: h.IS_CONTROL ? issuer.mintToken(`${origin}/user${index}/card#me`) : `opaque-${index}`, expiresAt: h.MAX_EXPIRY } });
  for (const index of nodes.keys()) await submitQuery('warm', index);

  const queries = [];
  for (const startMs = performance.now(); queries.length < QUERIES_PER_SECOND * DURATION_SECONDS;) {
    queries.push(submitQuery('club', queries.length));
    await h.sleep(startMs + queries.length * 1000 / QUERIES_PER_SECOND - performance.now());
  }
  const results = await Promise.all(queries);
  const outcomeCounts = {};
  for (const { end, rows, status } of results) {
    const outcome = end ? `${end.status}, ${rows.length} rows, ${JSON.stringify(end.reasons)}` : `HTTP ${status}`;
    outcomeCounts[outcome] = (outcomeCounts[outcome] ?? 0) + 1;
  }
  const durationsMs = results.map(result => Math.round(result.durationMs)).sort((left, right) => left - right);
  const arrivals = server.arrivals.filter(arrival => arrival.url.startsWith('/club/'));
  console.log(outcomeCounts, `median ${durationsMs[durationsMs.length >> 1]} ms, ${arrivals.length} requests at the shared pod, peak ${h.getPeakRate(arrivals)} a second`);
  const partialCount = results.filter(result => result.end?.status === 'partial').length;
  return partialCount > 0 ? [`${partialCount} of ${results.length} queries are partial`] : [];
});

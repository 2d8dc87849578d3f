// All consumers of memory together stay within the heap.
// Trigger: each is driven to its limit at once. With CONTROL=1, one query of each kind runs at a time.
import * as h from './harness.mjs';
import * as l from './load-support.mjs';

const HEAP_MIB = Number(process.env.HEAP_MIB ?? 512);
const POOL_SHARE = 0.7;
/** The pool notices usage in steps, and each kind of body may exceed its limit by one body. */
const TOLERANCE_SHARE = 0.1;
const DURATION_MS = 40_000;
const CLIENTS_PER_KIND = h.IS_CONTROL ? 1 : Math.max(8, Math.round(HEAP_MIB / 64));
const CACHEABLE = { 'cache-control': 'public, max-age=300' };

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const bodies = { large: l.createTextDocument(8000), medium: l.createTextDocument(200), small: l.createTextDocument(30) };
  const terms = JSON.stringify(Object.fromEntries(l.createRange(3000).map(index => [`term${index}`, `urn:x:term${index}`]))).slice(1, -1);
  await h.startServer(origin, (request, response) => {
    const [, pod, name] = request.url.split('/');
    if (bodies[name]) return h.sendTurtle(response, bodies[name], CACHEABLE);
    return response.writeHead(200, { 'content-type': 'application/ld+json', ...CACHEABLE }).end(name === 'context'
      ? `{"@context": {${terms}, "pod${pod}": "urn:x:pod", "name": "urn:x:name"}}`
      : '{"@context": "context", "@id": "#it", "name": "A"}');
  });
  const cluster = await h.startCluster({ nodeCount: 2, heap: `${HEAP_MIB}m` });
  const listUnhealthyNodes = l.startHealthMonitor(cluster, { maxSilenceMs: 30_000 });

  let podCount = 0;
  const createQuery = (projection, name, documentCount) => ({
    query: `SELECT ${projection} { ?s <urn:x:text>|<urn:x:name> ?text }`,
    seeds: l.createRange(documentCount).map(() => `${origin}/${podCount++}/${name}`),
    reachability: { rule: 'none' },
    retainDocuments: true,
  });
  const COUNT = '(COUNT(*) AS ?count)';
  const endedIds = [];
  const stallResponse = response => { response.pause(); setTimeout(() => response.resume(), 8000); };
  const kinds = {
    'large bodies': node => l.streamQuery(node, createQuery(COUNT, 'large', 4)),
    'indexed documents': node => l.streamQuery(node, createQuery(COUNT, 'medium', 40)),
    'retained documents': node => l.streamQuery(node, createQuery(COUNT, 'small', 200)),
    contexts: node => l.streamQuery(node, createQuery(COUNT, 'note', 20)),
    'unread results': async node => {
      const result = await l.streamQuery(node, createQuery('*', 'large', 1), { onResponse: stallResponse });
      if (result.end) endedIds.push(result.id);
      return result;
    },
    'log reads': node => (endedIds.length === 0 ? null
      : l.streamResponse(`${node.url}/v1/queries/${endedIds[Math.floor(Math.random() * endedIds.length)]}/results?offset=0`, { onResponse: stallResponse })),
  };

  const endMs = Date.now() + DURATION_MS;
  const outcomes = Object.fromEntries(Object.keys(kinds).map(kind => [kind, []]));
  let isRunning = true;
  const clients = Promise.all(Object.entries(kinds).flatMap(([kind, submit]) => l.createRange(CLIENTS_PER_KIND).map(async index => {
    for (; Date.now() < endMs; await h.sleep(300)) {
      const result = await submit(cluster.nodes[index % 2]);
      if (result) outcomes[kind].push(l.describeOutcome(result));
    }
  }))).finally(() => { isRunning = false; });
  const peak = { workingMib: 0, totalMib: 0, minCacheLimitMib: Infinity };
  for (; isRunning; await h.sleep(200)) {
    for (const node of cluster.nodes) {
      const { text } = await h.callApi(`${node.url}/metrics`);
      const [workingMib, cacheLimitMib] = ['working', 'cache_limit'].map(name => Math.round(new RegExp(`^ltq_memory_${name}_bytes\\S* (\\S+)`, 'm').exec(text)?.[1] / 2 ** 20));
      if (Number.isNaN(workingMib + cacheLimitMib)) continue;
      Object.assign(peak, { workingMib: Math.max(peak.workingMib, workingMib), totalMib: Math.max(peak.totalMib, workingMib + cacheLimitMib), minCacheLimitMib: Math.min(peak.minCacheLimitMib, cacheLimitMib) });
    }
  }
  await clients;
  for (const [kind, values] of Object.entries(outcomes)) console.log(`${kind}:`, l.countValues(values));
  console.log(peak);

  const violations = listUnhealthyNodes();
  if (peak.totalMib > (POOL_SHARE + TOLERANCE_SHARE) * HEAP_MIB) violations.push(`working memory and caches had ${peak.totalMib} of ${HEAP_MIB} MiB`);
  if (violations.length > 0) return violations;
  await h.waitUntil(async () => (await h.runQuery(cluster.nodes[0], l.createSmallQuery(`${origin}/last/note`))).end?.status === 'complete', 60_000, 'a complete small query');
  return [];
});

// Promise P103, docs/operations/pods.md. Trigger: a pod whose storage root is its origin's root, and announced as such, answers 429
// with Retry-After: 60. With CONTROL=1, the same pod has the storage root /alice/.
import * as h from './harness.mjs';

const RETRY_AFTER_SECONDS = 60;
const DIRECTORIES = ['profile', 'posts', 'likes', 'comments', 'settings', 'public'];

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const root = `${origin}/${h.IS_CONTROL ? 'alice/' : ''}`;
  let isLimited = false;
  const server = await h.startServer(origin, (request, response) => {
    const links = [`<${root}.well-known/solid>; rel="http://www.w3.org/ns/solid/terms#storageDescription"`];
    if (origin + request.url === root) links.push('<http://www.w3.org/ns/pim/space#Storage>; rel="type"');
    const headers = { link: links.join(', ') };
    if (isLimited) response.writeHead(429, { ...headers, 'retry-after': RETRY_AFTER_SECONDS }).end();
    else h.sendTurtle(response, '<#it> <urn:x:value> "1" .', headers);
  });
  const [node] = (await h.startCluster({ hasPodPatterns: false })).nodes;
  const readDocuments = seeds => h.runQuery(node, { query: 'SELECT ?v { ?s <urn:x:value> ?v }', seeds, reachability: { rule: 'none' } });
  const discovery = await readDocuments([root, `${root}profile/card`]);
  if (discovery.end?.status !== 'complete') throw new Error(`expected a complete answer, got ${discovery.text}`);

  isLimited = true;
  const refusalIndex = server.arrivals.length;
  await readDocuments([`${root}profile/card`]);
  const refusedAtMs = server.arrivals[refusalIndex].timeMs;
  const queries = [];
  for (let round = 0; round < 20; round++, await h.sleep(1000)) queries.push(readDocuments(DIRECTORIES.map(directory => `${root}${directory}/${round}`)));
  await Promise.all(queries);
  const earlyArrivals = server.arrivals.slice(refusalIndex + 1).filter(arrival => arrival.timeMs - refusedAtMs < 1000 * RETRY_AFTER_SECONDS);
  console.log(earlyArrivals.map(arrival => `${Math.round(arrival.timeMs - refusedAtMs)} ms ${arrival.url}`).join('\n'));
  return earlyArrivals.length === 0 ? [] : [`the pod got ${earlyArrivals.length} requests within its Retry-After of ${RETRY_AFTER_SECONDS} s, the first after ${Math.round(earlyArrivals[0].timeMs - refusedAtMs)} ms`];
});

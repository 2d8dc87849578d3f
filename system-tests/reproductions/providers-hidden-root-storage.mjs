// Promise 5: a pod receives at most 10 requests a second.
// Trigger: a server without a pod pattern has a storage at its root, around its users' storages. Its root URL is an HTML page
// without a Link field. A query reads 40 users' pods, and then many directories of the root storage.
// With CONTROL=1, the root URL names its storage. With ROOT_STATUS=401, it is private.
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const server = await h.startServer(origin, (request, response) => {
    if (request.url === '/' && !h.IS_CONTROL) return response.writeHead(Number(process.env.ROOT_STATUS ?? 200), { 'content-type': 'text/html' }).end();
    const root = /^\/user\d+/.exec(request.url)?.[0] ?? '';
    h.sendTurtle(response, '<#it> <urn:x:value> 1 .', { link: `<${origin}${root}/.well-known/solid>; rel="http://www.w3.org/ns/solid/terms#storageDescription"` });
  });
  const { nodes } = await h.startCluster({ heap: '512m', hasPodPatterns: false });
  const readUrls = urls => h.runQuery(nodes[0], g.createRequest(urls, { timeoutMs: 20_000 }));
  await readUrls(g.createRange(40, index => `${origin}/user${index}/profile`));
  for (const round of g.createRange(2)) {
    await h.sleep(2000);
    await readUrls(g.createRange(60, index => `${origin}/directory${index % 20}/${round}-${index}`));
  }
  const peaks = g.createRange(2, round => h.getPeakRate(server.arrivals.filter(arrival => arrival.url.includes(`/${round}-`))));
  console.log(`peaks of the two queries: ${peaks}`);
  return Math.max(...peaks) > 10 ? [`the root storage received ${peaks.join(' and ')} requests in 1,000 ms`] : [];
});

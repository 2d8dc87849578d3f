// A page whose origin is not in --cors-origin starts no query.
// Trigger: the headers of a browser that loads a /sparql URL into a frame with referrerpolicy="no-referrer", over plain HTTP from a
// host other than localhost. With CONTROL=1, they include Sec-Fetch-Site, as they do over HTTPS.
import * as h from './harness.mjs';

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const pod = await h.startServer(origin, (request, response) => h.sendTurtle(response, '<#it> <urn:x:value> 1 .'));
  const [node] = (await h.startCluster({ nodeCount: 1 })).nodes;
  const query = encodeURIComponent(`SELECT ?v { <${origin}/alice/notes#it> <urn:x:value> ?v }`);
  const { status } = await h.callApi(`${node.url}/sparql?query=${query}`, { headers: {
    'user-agent': 'Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0',
    accept: 'text/html,application/xhtml+xml,application/xml;q=0.9,*/*;q=0.8',
    ...(h.IS_CONTROL && { 'sec-fetch-site': 'cross-site' }) } });
  return pod.arrivals.length > 0 ? [`the query ran, with status ${status}`] : [];
});

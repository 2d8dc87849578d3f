// A query may use the memory that its node has.
// Trigger: a tree of a million documents, each in a pod of its own. With CONTROL=1, it has 27,000.
import * as h from './harness.mjs';
import * as l from './load-support.mjs';

const FAN_OUT = h.IS_CONTROL ? 30 : 100;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const server = await h.startServer(origin, (request, response) => {
    server.arrivals.length = 0;
    const pod = request.url.split('/')[1];
    return h.sendTurtle(response, pod.split('-').length > 3 || pod.startsWith('small')
      ? `<#it> <urn:x:name> "The name of ${pod}, with the length of a short post's text, which the query keeps" .`
      : `<#it> <urn:x:item> ${l.createRange(FAN_OUT).map(index => `</${pod}-${index}/document#it>`).join(', ')} .`);
  });
  const cluster = await h.startCluster({ nodeCount: 1, heap: '8g' });
  const [node] = cluster.nodes;
  let isRunning = true;
  const large = h.runQuery(node, {
    query: `SELECT (COUNT(?name) AS ?count) { <${origin}/pod/document#it> <urn:x:item>/<urn:x:item>/<urn:x:item>/<urn:x:name> ?name }`,
    reachability: { rule: process.env.RULE ?? 'query' },
    maxDocuments: 2_100_000,
    timeoutMs: 900_000,
    fetchTimeoutMs: 30_000,
  }, { timeoutMs: 1_000_000 }).finally(() => { isRunning = false; });
  const smallResults = [];
  let peakBytes = 0;
  for (; isRunning; await h.sleep(1000)) {
    smallResults.push(await h.runQuery(node, l.createSmallQuery(`${origin}/small${smallResults.length}/document`)));
    peakBytes = Math.max(peakBytes, Number(/^ltq_memory_working_bytes\S* (\S+)/m.exec((await h.callApi(`${node.url}/metrics`)).text)?.[1] ?? 0));
  }
  const result = await large;
  const count = Number(result.rows[0]?.bindings.count.value);
  console.log(`${l.describeOutcome(result)} with ${count} names in ${l.formatSeconds(result.durationMs)} and ${Math.round(peakBytes / 2 ** 20)} MiB`, result.end?.reasons ?? result.failure);
  console.log('small queries:', l.countValues(smallResults.map(l.describeOutcome)), 'p90', l.formatSeconds(l.getQuantile(smallResults.map(small => small.durationMs), 0.9)));
  return [
    ...l.listExitedNodes(cluster),
    ...(result.end?.status === 'complete' && count === FAN_OUT ** 3 ? [] : [`${l.describeOutcome(result)} with ${count} of ${FAN_OUT ** 3} names`]),
    ...(smallResults.every(small => small.end?.status === 'complete' || small.json?.code === 'busy') ? [] : ['an accepted small query was not complete']),
  ];
});

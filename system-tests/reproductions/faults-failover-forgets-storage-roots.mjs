// Promises B10, P10 and P16: time lost to a node's fault extends timeoutMs, so the fault does not make an answer partial.
// Trigger: the node that owns an origin without a pod pattern crashes. The query runs on another node, with default settings.
// CONTROL=1 kills a node that does not own the origin.
import * as h from './harness.mjs';
import { retryWhileUnavailable, startQuery } from './faults-support.mjs';

const POD_COUNT = 250;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const friends = Array.from({ length: POD_COUNT }, (_, index) => `<${origin}/user${index}/card#me>`);
  await h.startServer(origin, (request, response) => {
    const pod = request.url.split('/')[1];
    // Community Solid Server sends this link with every resource.
    const link = `<${origin}/${pod}/.well-known/solid>; rel="http://www.w3.org/ns/solid/terms#storageDescription"`;
    const isSeed = pod === 'alice';
    setTimeout(() => h.sendTurtle(response, isSeed ? `<#me> <urn:x:follows> ${friends} .` : `<#me> <urn:x:name> "${pod}" .`, { link }), isSeed ? 1000 : 20);
  });
  const cluster = await h.startCluster({ hasPodPatterns: false });
  const body = { query: `SELECT ?name { <${origin}/alice/card#me> <urn:x:follows> ?friend . ?friend <urn:x:name> ?name }` };
  const describeStream = stream => `${stream.end?.status ?? stream.status}, ${stream.end?.rowCount} rows, reasons ${JSON.stringify(stream.end?.reasons)}, ${Math.round(stream.durationMs)} ms`;

  console.log(`first query, which discovers the storage roots: ${describeStream(await h.runQuery(cluster.nodes[0], { ...body, timeoutMs: 60_000 }))}`);
  const warm = await h.runQuery(cluster.nodes[0], body);
  console.log(`second query: ${describeStream(warm)}`);
  if (warm.end?.status !== 'complete') throw new Error('the query is not complete without a fault');

  const requestCounts = await Promise.all(cluster.nodes.map(async node => Number(/^ltq_fetch_requests_sent_total\S* (\S+)/m.exec((await h.callApi(`${node.url}/metrics`)).text)[1])));
  const owner = cluster.nodes[requestCounts.indexOf(Math.max(...requestCounts))];
  const [executor, other] = cluster.nodes.filter(node => node !== owner);
  const query = await startQuery(executor, body);
  const readStatus = async () => (await retryWhileUnavailable(() => h.callApi(`${executor.url}/v1/queries/${query.id}`), 20_000)).json;
  if ((await readStatus()).node !== executor.id) throw new Error('the query was forwarded to another node');
  await h.killMember(h.IS_CONTROL ? other : owner);

  const stream = await query.response;
  if (!stream.end) throw new Error(`the stream has no end event: ${stream.text.slice(-200)}`);
  console.log(`query during the fault: ${describeStream(stream)}, delay ${JSON.stringify((await readStatus()).delay)}`);
  return stream.end.status === 'complete' ? [] : [`the loss of the pods' owner made the answer ${describeStream(stream)}; without it, all ${POD_COUNT} rows take ${Math.round(warm.durationMs)} ms`];
});

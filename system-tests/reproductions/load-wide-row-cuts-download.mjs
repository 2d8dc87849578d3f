// Promises B5, P118, and the rule of ResponseBudget that no fast reader is cut for a later one.
// Trigger: while Alice downloads a large /sparql result at 10 MB/s, Bob streams one row with a literal of 40,000 characters.
// With CONTROL=1, Bob's literal has 20,000 characters.
import * as h from './harness.mjs';
import * as load from './load-support.mjs';

const DOCUMENT_COUNT = 8;
const BYTES_PER_MILLISECOND = 10_000;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const documents = load.createRange(DOCUMENT_COUNT).map(() => load.createTextDocument(5000));
  const article = `<#it> <urn:x:name> "${'a'.repeat(h.IS_CONTROL ? 20_000 : 40_000)}" .`;
  await h.startServer(origin, (request, response) => h.sendTurtle(response, documents[request.url.split('/').pop()] ?? article));
  const [node] = (await h.startCluster({ nodeCount: 1 })).nodes;
  const parameters = new URLSearchParams([['query', 'CONSTRUCT WHERE { ?post <urn:x:text> ?text }'], ['rule', 'none'], ['timeoutMs', '60000'],
    ...documents.map((_, index) => ['seed', `${origin}/pod${index}/${index}`])]);
  const violations = [];
  for (let round = 0; round < 2; round++) {
    const smallResults = [];
    async function runSmallQueries() {
      // Consecutive connections alternate between the node's two event loops.
      for (let index = 0; index < 4; index++) smallResults.push(await h.runQuery(node, load.createSmallQuery(`${origin}/bob${index}/article`)));
    }
    let smallQueries;
    const download = await h.waitUntil(async () => {
      const attempt = await load.streamResponse(`${node.url}/sparql?${parameters}`, { headers: { accept: 'text/turtle' }, onResponse: response => {
        if (response.statusCode !== 200) return;
        response.on('data', chunk => { response.pause(); setTimeout(() => response.resume(), chunk.length / BYTES_PER_MILLISECOND); });
        smallQueries = runSmallQueries();
      } });
      return attempt.status !== 429 && attempt;
    }, 60_000, 'the download to be accepted');
    await smallQueries;
    const rate = download.byteCount / 1000 / (download.durationMs - download.headMs);
    const summary = `${load.describeOutcome(download)} after ${download.byteCount} bytes at ${rate.toFixed(1)} MB/s; Bob got ${load.countValues(smallResults.map(load.describeOutcome))}`;
    console.log(summary);
    if (download.status !== 200) throw new Error(`expected 200, got ${JSON.stringify(download.json)}`);
    if (download.error) violations.push(`Alice's download was ${summary}`);
  }
  console.log((await h.callApi(`${node.url}/metrics`)).text.match(/^ltq_http_evicted.*/m)?.[0]);
  return violations;
});

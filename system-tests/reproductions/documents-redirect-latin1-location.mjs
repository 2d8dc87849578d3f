// Promises B2, P5, P6; a regression against 6a36ad67. Trigger: a relative Location with the byte E9, which node:http sends for "é".
// With CONTROL=1, the Location has %E9.
import * as h from './harness.mjs';
import { describeResult, readValues } from './documents-support.mjs';

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const server = await h.startServer(origin, (request, response) => {
    if (request.url === '/alice/old') response.writeHead(302, { location: h.IS_CONTROL ? '/alice/caf%E9' : '/alice/caf\xE9' }).end();
    else if (['/alice/caf%E9', '/alice/caf%C3%A9'].includes(request.url)) h.sendTurtle(response, '<#it> <urn:x:value> "moved" .');
    else response.writeHead(404).end();
  });
  const result = await readValues((await h.startCluster()).nodes[0], `${origin}/alice/old`);
  console.log(`${describeResult(result)}; requests: ${server.arrivals.map(arrival => arrival.url)}`);
  // Reading the target and failing the redirect are both correct.
  return result.status === 'complete' && result.values.length === 0 ? [`complete without the target's row, after a request for ${server.arrivals.at(-1).url}`] : [];
});

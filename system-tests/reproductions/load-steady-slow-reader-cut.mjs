// A client that keeps reading gets its whole /sparql result, which it could not resume.
// Trigger: it reads 12 KB a second for 75 s, and then the rest at once. With CONTROL=1, it is slow for only 5 s.
import net from 'node:net';
import * as h from './harness.mjs';

const ROW_COUNT = 10_000;
const READ_BYTES = 1200;
const SLOW_SECONDS = h.IS_CONTROL ? 5 : 75;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  await h.startServer(origin, (request, response) => h.sendTurtle(response, Array.from({ length: ROW_COUNT },
    (_, index) => `<#p${index}> <urn:x:text> "${index} ${'lorem ipsum '.repeat(100)}" .`).join('\n')));
  const cluster = await h.startCluster({ heap: '1g' });
  const parameters = new URLSearchParams({ query: 'SELECT * { ?post <urn:x:text> ?text }', rule: 'none', timeoutMs: 60_000, fetchTimeoutMs: 20_000, seed: `${origin}/alice/archive` });
  const url = new URL(cluster.nodes[0].url);
  const socket = net.connect(url.port, url.hostname).on('error', () => {});
  socket.write(`GET /sparql?${parameters} HTTP/1.1\r\nHost: ${url.host}\r\nAccept: text/csv\r\nConnection: close\r\n\r\n`);
  const parts = [];
  for (let readCount = 0; readCount < SLOW_SECONDS * 10; await h.sleep(100)) {
    const part = socket.read(READ_BYTES);
    if (part) readCount = parts.push(part);
  }
  await new Promise(resolve => socket.on('data', part => parts.push(part)).on('close', resolve).resume());
  const text = Buffer.concat(parts).toString();
  if (!text.startsWith('HTTP/1.1 200')) throw new Error(text.slice(0, 500));
  const hasLastRow = text.includes(`#p${ROW_COUNT - 1},`) && text.length > ROW_COUNT * 1200;
  return hasLastRow ? [] : [`the node cut the download after ${text.length} bytes`];
});

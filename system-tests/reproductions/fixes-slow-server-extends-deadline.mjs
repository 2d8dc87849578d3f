// A slow or frozen pod server extends no deadline of a healthy cluster.
// Trigger: a server blocks its event loop for each request, or is paused. With CONTROL=1, it answers at once.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

const TIMEOUT_MS = 5000;
const MAX_DELAY_MS = 500;
const SERVER_SOURCE = `const [port, blockedMs] = process.argv.slice(1).map(Number);
  require('http').createServer((request, response) => {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, blockedMs);
    response.writeHead(200, { 'content-type': 'text/turtle' }).end('<#it> <urn:x:value> 1 .');
  }).listen({ port, host: '127.0.0.1', backlog: 4096 }, () => console.log('listening'));`;
const CASES = [
  { blockedMs: 30, podCount: 100, documentsPerPod: 10 },
  { blockedMs: 150, podCount: 20, documentsPerPod: 50 },
  { blockedMs: 1200, podCount: 5, documentsPerPod: 50 },
  { blockedMs: 0, podCount: 20, documentsPerPod: 50, pauseMs: 2500 },
  { blockedMs: 0, podCount: 20, documentsPerPod: 50, pauseMs: 8000 },
];

await h.runScenario(async () => {
  const origins = CASES.map((unused, index) => h.getPodOrigin(index + 1));
  const cluster = await h.startCluster({ origins, heap: '512m', warmUp: '5s' });
  const [node] = cluster.nodes;
  const violations = [];
  for (const [index, { blockedMs, podCount, documentsPerPod, pauseMs }] of CASES.entries()) {
    const server = spawn('node', ['-e', SERVER_SOURCE, new URL(origins[index]).port, String(h.IS_CONTROL ? 0 : blockedMs)], { stdio: ['ignore', 'pipe', 'inherit'] });
    h.addCleanup(() => server.kill('SIGKILL'));
    await once(server.stdout, 'data');
    const pause = pauseMs && !h.IS_CONTROL ? h.pauseMember(server, pauseMs) : null;
    const seeds = g.createRange(podCount * documentsPerPod, seedIndex => `${origins[index]}/${seedIndex % podCount}/${seedIndex}`);
    const result = await h.runQuery(node, g.createRequest(seeds, { timeoutMs: TIMEOUT_MS }), { timeoutMs: 120_000 });
    if (!result.end) throw new Error(`expected an end event, got ${result.status} ${result.text}`);
    await pause;
    const { delay } = (await h.callApi(`${node.url}/v1/queries/${result.id}`)).json;
    const summary = `${JSON.stringify(CASES[index])}: ${Math.round(result.durationMs)} ms, ${result.rows.length} rows, delay ${JSON.stringify(delay)}`;
    console.log(summary);
    if (delay?.totalMs > MAX_DELAY_MS) violations.push(summary);
  }
  return violations;
});

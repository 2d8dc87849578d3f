// docs/guarantees.md: "A fault inside the cluster is never reported as a pod's failure."
// Trigger: two nodes each keep one idle connection to an HTTP/1.1 server with two workers, and the third node then requests a document.
// With CONTROL=1, the server has one more worker than the cluster has nodes.
import { once } from 'node:events';
import { createServer as createHttpServer } from 'node:http';
import { createServer as createTcpServer } from 'node:net';
import * as h from './harness.mjs';
import { createSmallQuery, findPodsOfDistinctNodes, getSentCount } from './load-support.mjs';

const NODE_COUNT = 3;
const WORKER_COUNT = h.IS_CONTROL ? NODE_COUNT + 1 : NODE_COUNT - 1;
const KEEP_ALIVE_TIMEOUT_MS = 15_000;

/** Serves `origin` like a prefork server: each connection occupies one of `workerCount` workers until it closes, and further connections are not read. */
async function startLimitedServer(origin, workerCount, handler) {
  const httpServer = createHttpServer({ keepAliveTimeout: KEEP_ALIVE_TIMEOUT_MS }, handler);
  const queuedSockets = [];
  let freeWorkerCount = workerCount;
  function assignWorker() {
    if (freeWorkerCount === 0 || queuedSockets.length === 0) return;
    freeWorkerCount--;
    const socket = queuedSockets.shift().once('close', () => { freeWorkerCount++; assignWorker(); });
    httpServer.emit('connection', socket);
    socket.resume();
  }
  const tcpServer = createTcpServer({ pauseOnConnect: true }, socket => { queuedSockets.push(socket); assignWorker(); });
  await once(tcpServer.listen(Number(new URL(origin).port), '127.0.0.1'), 'listening');
}

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  let hasKeepAlive = false;
  await startLimitedServer(origin, WORKER_COUNT,
    (request, response) => h.sendTurtle(response, '<#me> <urn:x:name> "Alice" .', hasKeepAlive ? {} : { connection: 'close' }));
  const { nodes } = await h.startCluster({ nodeCount: NODE_COUNT });
  const pods = await findPodsOfDistinctNodes(nodes, origin, NODE_COUNT);

  hasKeepAlive = true;
  const earlierSentCounts = await Promise.all(nodes.map(getSentCount));
  const violations = [];
  for (const pod of pods) {
    const { rows, end, durationMs } = await h.runQuery(nodes[0], createSmallQuery(`${pod}document`));
    if (!end) throw new Error(`the query of ${pod} has no end event`);
    const summary = `read ${rows.length} of 1 documents of ${pod} in ${Math.round(durationMs)} ms, ${JSON.stringify(end.reasons)}`;
    console.log(summary);
    if (end.counts.failed > 0) violations.push(summary);
  }
  const sentCounts = await Promise.all(nodes.map(getSentCount));
  if (violations.length === 0 && sentCounts.some((sentCount, index) => sentCount === earlierSentCounts[index])) throw new Error('a node sent no request, so a pod has changed its owner');
  return violations;
});

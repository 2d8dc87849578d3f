// Promises B3, P73, P170 and P174: results stay readable, and a coordinator that returns or is replaced recovers from the others.
// Trigger: a lagging coordinator returns together with the empty replacement of another, as failures.md prescribes. The last
// packet of the snapshot that it receives is 200 ms late, as after a packet loss. CONTROL=1 leaves that delay out.
import { once } from 'node:events';
import { rmSync } from 'node:fs';
import { connect, createServer } from 'node:net';
import * as h from './harness.mjs';
import { createDeployment, getOriginOptions, logStep, retryUnavailable } from './operator-support.mjs';
import { createRequest, startValuePod } from './storage-support.mjs';

const SNAPSHOT_TRAILER = 'BenWasHere';
const DELAYED_BYTE_COUNT = 500;
const RETRANSMISSION_DELAY_MS = 200;
const PROXY_PORT = h.BASE_PORT + 10;
const getCoordinatorPort = index => h.BASE_PORT + 20 + 4 * index;
const countStarts = coordinator => coordinator.readLog().match(/Serving as/g)?.length ?? 0;
const isLeader = coordinator => coordinator.readLog().match(/Serving as \w+/g).at(-1).includes('LEAD');

/** Forwards the four ports of a coordinator without changing a byte. The result counts the snapshots that have passed. */
async function startProxy(targetPort) {
  const state = { snapshotCount: 0 };
  for (let offset = 0; offset < 4; offset++) {
    const server = createServer({ noDelay: true }, client => {
      const target = connect({ port: targetPort + offset, host: '127.0.0.1', noDelay: true });
      let writes = Promise.resolve();
      client.on('error', () => {}).on('close', () => target.destroy()).pipe(target);
      target.on('error', () => {}).on('close', () => writes.then(() => client.end())).on('data', chunk => {
        const trailerIndex = chunk.indexOf(SNAPSHOT_TRAILER);
        writes = writes.then(async () => {
          if (trailerIndex >= 0) state.snapshotCount++;
          if (trailerIndex < 0 || h.IS_CONTROL) return client.write(chunk);
          const splitIndex = Math.max(0, trailerIndex - DELAYED_BYTE_COUNT);
          client.write(chunk.subarray(0, splitIndex));
          await h.sleep(RETRANSMISSION_DELAY_MS);
          client.write(chunk.subarray(splitIndex));
        });
      });
    });
    await once(server.listen(PROXY_PORT + offset, '127.0.0.1'), 'listening');
    h.addCleanup(() => server.close());
  }
  return state;
}

await h.runScenario(async () => {
  await startValuePod();
  const deployment = createDeployment({ nodeOptions: [...getOriginOptions(), '--retention', '1h', '--lease-ms', '400'], hosts: ['127.0.0.1', '127.0.0.1', '127.0.0.1'], heap: '512m' });
  const coordinators = await deployment.startCoordinators({ isNew: true });
  const nodes = await deployment.startNodes(3);
  async function restartCoordinator(index, options = []) {
    const startCount = countStarts(coordinators[index]);
    await h.killMember(coordinators[index], 'SIGTERM');
    coordinators[index] = await deployment.startCoordinator(index, { options });
    await h.waitUntil(() => countStarts(coordinators[index]) > startCount, 60_000, `coordinator ${index} to serve`);
    await Promise.all(nodes.map(node => h.waitUntilReady(node, 20_000)));
  }
  // A new leader writes a snapshot, as every coordinator of an older cluster has done.
  await restartCoordinator(coordinators.findIndex(isLeader));
  const laggingIndex = coordinators.findIndex(isLeader);
  const [replacedIndex, survivorIndex] = [0, 1, 2].filter(index => index !== laggingIndex);

  logStep(`coordinator ${laggingIndex} goes down`);
  await h.killMember(coordinators[laggingIndex]);
  // A leader sends a snapshot once the gap has 500 transactions and spans two log files. A restart begins a file, as 100,000 transactions do.
  await h.sleep(3000);
  await restartCoordinator(survivorIndex, ['--trust-data-dir']);
  const queries = [];
  for (const deadline = Date.now() + 20_000; Date.now() < deadline; await h.sleep(1000)) {
    const response = await h.runQuery(nodes[queries.length % 3], createRequest(`pod-${queries.length}`, 3));
    if (response.end?.status === 'complete') queries.push(response.id);
  }
  async function countLostResults() {
    const responses = await Promise.all(queries.flatMap(id => nodes.map(node => retryUnavailable(() => h.resumeQuery(node, id, 0, { timeoutMs: 5000 }), 10_000))));
    const statusCounts = {};
    for (const { status } of responses) statusCounts[status] = (statusCounts[status] ?? 0) + 1;
    logStep(`${queries.length} ended queries, read on each node:`, statusCounts);
    return statusCounts[404] ?? 0;
  }
  if (await countLostResults() > 0) throw new Error('results were missing before the trigger');

  logStep(`coordinator ${replacedIndex} is replaced, and ${laggingIndex} returns with its own directory`);
  const proxy = await startProxy(getCoordinatorPort(survivorIndex));
  await h.killMember(coordinators[replacedIndex]);
  rmSync(coordinators[replacedIndex].dataDir, { recursive: true });
  const startCounts = coordinators.map(countStarts);
  coordinators[replacedIndex] = await deployment.startCoordinator(replacedIndex);
  const lagging = coordinators[laggingIndex];
  const ensemble = [0, 1, 2].map(index => `127.0.0.1:${index === survivorIndex ? PROXY_PORT : getCoordinatorPort(index)}`).join(',');
  h.restartMember(lagging, ['bin/ltq', 'coordinator', '--data-dir', lagging.dataDir, '--ensemble', ensemble, '--index', String(laggingIndex)]);
  h.addCleanup(() => h.isRunning(lagging) && h.killMember(lagging));
  const isServing = index => countStarts(coordinators[index]) > startCounts[index];
  await h.waitUntil(() => isServing(laggingIndex), 60_000, 'the lagging coordinator to serve');
  if (proxy.snapshotCount === 0) throw new Error('the lagging coordinator received no snapshot');
  logStep(`snapshots transferred: ${proxy.snapshotCount}`);
  if (!await h.waitUntil(() => isServing(replacedIndex), 20_000, 'the replacement to serve').catch(() => false)) {
    return [`the replacement does not vote, and coordinator ${laggingIndex} logs ${lagging.readLog().match(/(Thread \S+ died|Severe unrecoverable error)/)?.[0] ?? 'no error'}`];
  }
  const violations = [];
  // Nodes that are connected to the other two coordinators read the damaged one only after they reconnect, or once it leads.
  for (const index of [null, replacedIndex, survivorIndex]) {
    if (index !== null) {
      logStep(`coordinator ${index} restarts, as in a rolling upgrade`);
      await restartCoordinator(index).catch(error => violations.push(`all coordinators run, but the script ${error.message}`));
    }
    await h.sleep(5000);
    const lostCount = await countLostResults();
    if (lostCount > 0) violations.push(`${lostCount} of ${3 * queries.length} reads of ended queries get 404 within their retention`);
    if (violations.length > 0) break;
  }
  const damagedIndexes = [0, 1, 2].filter(index => coordinators[index].readLog().includes('digest mismatch'));
  return damagedIndexes.length === 0 ? violations : [...violations, `the data of coordinators ${damagedIndexes} does not match the leader's digest`];
});

// docs/guarantees.md: a query survives a node's crash if "the client resumes within the retention period".
// Trigger: two of three disks have no free byte, so that their bookies stop, for longer than the retention. A query's executor crashes.
// With FILLER=logs, the logs of ended queries are what fills the disks, and only their expiry frees them.
// With CONTROL=1, the executor crashes too, but the disks are not filled. Needs user and mount namespaces.
import { spawnSync } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import * as h from './harness.mjs';
import { startQuery } from './faults-support.mjs';
import { createDeployment, enterNamespaces, freeDisk, getOriginOptions, logStep, mountSmallDisk, retryUnavailable, startChainPod } from './operator-support.mjs';

const RETENTION_SECONDS = 20;
const OUTAGE_MS = 70_000;
const IS_FILLED_BY_LOGS = process.env.FILLER === 'logs';

enterNamespaces();
await h.runScenario(async () => {
  const chain = {};
  const createRequest = await startChainPod(chain);
  const largeOrigin = h.getPodOrigin(2);
  await h.startServer(largeOrigin, (request, response) =>
    h.sendTurtle(response, `<#it> <urn:x:value> ${Array.from({ length: 1000 }, () => `"${randomBytes(750).toString('base64')}"`)} .`));
  const deployment = createDeployment({ heap: '1g',
    nodeOptions: [...getOriginOptions(), ...getOriginOptions(largeOrigin).slice(1), '--retention', `${RETENTION_SECONDS}s`] });
  for (const index of [1, 2]) mountSmallDisk(`${deployment.directory}/node-${index}`);
  await deployment.startCoordinators();
  const [executor, ...otherNodes] = await deployment.startNodes(3);
  await deployment.waitUntilSafeToStop(executor);

  for (let index = 0; IS_FILLED_BY_LOGS && index < 4; index++) {
    const seeds = Array.from({ length: 30 }, (_, number) => `${largeOrigin}/pod${index}-${number}/document`);
    await h.runQuery(otherNodes[0], { query: 'SELECT ?v { ?s <urn:x:value> ?v }', seeds, reachability: { rule: 'none' }, previewRows: 0 });
  }
  const { id, events, response: stream } = await startQuery(executor, createRequest());
  await h.waitUntil(() => events.filter(event => event.type === 'row').length > 3, 30_000, 'the first rows');
  if (!h.IS_CONTROL) {
    otherNodes.forEach(node => spawnSync('dd', ['if=/dev/zero', `of=${node.dataDir}/other-data`, 'bs=1M']));
    await h.waitUntil(() => otherNodes.every(node => node.readLog().includes('to EXHAUSTED')), 10_000, 'the disks to be exhausted');
  }
  await Promise.all([executor, ...(h.IS_CONTROL ? [] : otherNodes)].map(node => h.killMember(node)));
  const rowCount = (await stream).rows.length;
  chain.isFinished = true;
  [executor, ...(h.IS_CONTROL ? [] : otherNodes)].forEach(node => deployment.startNode(node.index));

  const resumeQuery = timeoutMs => retryUnavailable(() => h.resumeQuery(executor, id, rowCount), timeoutMs);
  logStep(`${executor.id} was killed after ${rowCount} rows, and restarts`);
  let response = await resumeQuery(OUTAGE_MS);
  logStep('last resume before the other data is deleted:', response.status, response.end?.status ?? response.json?.detail);
  if (!response.end && !IS_FILLED_BY_LOGS) {
    otherNodes.forEach(freeDisk);
    response = await resumeQuery(30_000);
    logStep('resume after that:', response.status, response.end?.status ?? response.json?.detail);
  }
  return response.end ? [] : [`the client never stopped resuming, and its query of ${rowCount} rows got ${response.status} ${response.json?.code}`];
});

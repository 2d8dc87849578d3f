// docs/guarantees.md: a query survives a node's crash if "the client resumes within the retention period".
// Trigger: a query's executor crashes and restarts while the other two nodes have little free space, for longer than the retention.
// With CONTROL=1, the executor crashes too, but the disks are not filled. Needs user and mount namespaces.
import * as h from './harness.mjs';
import { createDeployment, enterNamespaces, fillDisk, freeDisk, getOriginOptions, logStep, mountSmallDisk, retryUnavailable, startChainPod } from './operator-support.mjs';

const RETENTION_SECONDS = 10;
const OUTAGE_MS = 50_000;

enterNamespaces();
await h.runScenario(async () => {
  const chain = {};
  const createRequest = await startChainPod(chain);
  const deployment = createDeployment({ nodeOptions: [...getOriginOptions(), '--retention', `${RETENTION_SECONDS}s`, '--drain-timeout', '1s'] });
  for (const index of [1, 2]) mountSmallDisk(`${deployment.directory}/node-${index}`);
  await deployment.startCoordinators();
  const [executor, ...otherNodes] = await deployment.startNodes(3);
  await deployment.waitUntilSafeToStop(executor);

  let rowCount = 0;
  const stream = h.runQuery(executor, createRequest(), { onEvent: event => { if (event.type === 'row') rowCount++; } });
  await h.waitUntil(() => rowCount > 3, 30_000, 'the first rows');
  if (!h.IS_CONTROL) await Promise.all(otherNodes.map(fillDisk));
  await h.killMember(executor);
  const query = await stream;
  if (query.end) throw new Error(`expected an interrupted query, got the status ${query.end.status}`);
  chain.isFinished = true;
  deployment.startNode(executor.index);

  const resumeQuery = timeoutMs => retryUnavailable(() => h.resumeQuery(otherNodes[0], query.id, query.rows.length), timeoutMs);
  logStep(`${executor.id} was killed after ${query.rows.length} rows, and restarts`);
  let response = await resumeQuery(OUTAGE_MS);
  logStep('last resume before the disks are freed:', response.status, response.end?.status ?? response.json?.detail);
  if (response.end) return [];

  await h.waitUntil(async () => (await h.callApi(`${executor.url}/healthz`)).status === 200, 10_000, `${executor.id} to run`);
  otherNodes.forEach(freeDisk);
  await Promise.all([executor, ...otherNodes].map(node => h.waitUntilReady(node, 30_000)));
  response = await resumeQuery(30_000);
  logStep('resume after the disks are freed:', response.status, response.end?.status ?? response.json?.detail);
  return response.end ? [] : [`the client never stopped resuming, and its query of ${query.rows.length} rows got ${response.status} ${response.json?.code}`];
});

// Promises B3, P73 and failures.md: "The time in which a query awaits missing nodes ... does not count toward its retention."
// Trigger: one of three nodes has little free space (a tmpfs in a private mount namespace) while another is down for longer than the retention.
// In the control, that node is stopped instead, which is the worse fault.
import * as h from './harness.mjs';
import { createDeployment, enterNamespaces, fillDisk, freeDisk, getOriginOptions, logStep, mountSmallDisk, retryUnavailable, startChainPod } from './operator-support.mjs';

const RETENTION_SECONDS = 20;
const OUTAGE_MS = 65_000;

enterNamespaces();
await h.runScenario(async () => {
  const chain = {};
  const createRequest = await startChainPod(chain);
  const deployment = createDeployment({ nodeOptions: [...getOriginOptions(), '--retention', `${RETENTION_SECONDS}s`, '--drain-timeout', '1s'] });
  mountSmallDisk(`${deployment.directory}/node-2`);
  await deployment.startCoordinators();
  const nodes = await deployment.startNodes(3);
  await deployment.waitUntilSafeToStop(nodes[0]);

  let rowCount = 0;
  const stream = h.runQuery(nodes[0], createRequest(), { onEvent: event => { if (event.type === 'row') rowCount++; } });
  await h.waitUntil(() => rowCount > 3, 30_000, 'the first rows');

  if (h.IS_CONTROL) {
    await h.killMember(nodes[2]);
  } else {
    await fillDisk(nodes[2]);
    await h.sleep(2000);
  }
  await h.killMember(nodes[0]);
  const query = await stream;
  chain.isFinished = true;

  const waitingResponse = await retryUnavailable(() => h.resumeQuery(nodes[1], query.id, query.rows.length), OUTAGE_MS);
  logStep('last resume while n0 is down:', waitingResponse.status, waitingResponse.end?.status ?? waitingResponse.json?.detail);
  if (waitingResponse.end) return [];

  freeDisk(nodes[2]);
  await Promise.all((h.IS_CONTROL ? [0, 2] : [0]).map(index => h.waitUntilReady(deployment.startNode(index))));
  const response = await retryUnavailable(() => h.resumeQuery(nodes[1], query.id, query.rows.length), 30_000);
  logStep('resume after the return of n0:', response.status, response.end?.status ?? response.json?.detail);
  return response.end ? [] : [`the client never stopped resuming, and its query of ${query.rows.length} rows got ${response.status} ${response.json?.code}`];
});

// Promise P73 and docs/operations/failures.md: the time in which a query awaits missing nodes does not count toward its retention.
// Trigger: two of three nodes, among them the executor, crash just after a query has ended, and return 35 s later.
// CONTROL=1 stops the executor with SIGTERM, which closes its ledger.
import * as h from './harness.mjs';
import { createDeployment, createRequest, describeResponse, getOriginOptions, logStep, retryUnavailable, startValuePod } from './storage-support.mjs';

const RETENTION_SECONDS = 20;

await h.runScenario(async () => {
  await startValuePod();
  const deployment = createDeployment({ nodeOptions: [...getOriginOptions(), '--retention', `${RETENTION_SECONDS}s`], heap: '384m' });
  await deployment.startCoordinators();
  const nodes = await deployment.startNodes(3);
  await h.sleep(3000);
  const query = await h.runQuery(nodes[0], createRequest('alice', 5));
  if (!query.end) throw new Error(`the query got ${describeResponse(query)}`);
  await h.sleep(500);
  await Promise.all([h.killMember(nodes[0], h.IS_CONTROL ? 'SIGTERM' : 'SIGKILL'), h.killMember(nodes[1])]);
  logStep('the outage begins');
  const statuses = new Set();
  for (const endMs = Date.now() + 35_000; Date.now() < endMs; await h.sleep(500)) statuses.add((await h.resumeQuery(nodes[2], query.id, 0, { timeoutMs: 5000 })).status);
  logStep('statuses during the outage:', ...statuses);
  if (statuses.has(200)) throw new Error('the query was readable during the outage');
  for (const index of [0, 1]) deployment.startNode(index);
  const resumed = await retryUnavailable(() => h.resumeQuery(nodes[2], query.id, 0), 60_000);
  logStep('resume:', describeResponse(resumed));
  return resumed.rows.length === 5 ? [] : [`a result that was readable for 1 s of its ${RETENTION_SECONDS} s got ${resumed.status} after the outage`];
});

// Promises P162-P165 and P173: a restarted node rejoins by itself, and the loss of a follower has no effect.
// Trigger: a node crashes and restarts while the coordinator that serves another node's log client hangs for 6 s.
// CONTROL=1 lets the coordinator hang after the restart instead.
import { execFileSync } from 'node:child_process';
import * as h from './harness.mjs';
import { createDeployment, getClusterStatus, getOriginOptions, logStep } from './operator-support.mjs';
import { createRequest, describeResponse, startValuePod } from './storage-support.mjs';

const MAX_ATTEMPTS = 4;
const PAUSE_MS = 6000;

/** A node has one membership session with each coordinator, and its log client's session with one of them. */
function findLogClientCoordinator(node) {
  const sockets = execFileSync('ss', ['-Htnp', 'state', 'established']).toString().split('\n').filter(line => line.includes(`pid=${node.pid},`));
  return [0, 1, 2].find(index => sockets.filter(line => line.includes(`:${h.BASE_PORT + 20 + 4 * index} `)).length > 1);
}
const isLeader = coordinator => coordinator.readLog().match(/Serving as \w+/g).at(-1).toLowerCase().includes('lead');
const countFailedLedgers = async node => Number((await h.callApi(`${node.url}/metrics`)).text.match(/^ltq_log_ledgers_failed_total\S* (\S+)/m)[1]);

await h.runScenario(async () => {
  await startValuePod();
  const deployment = createDeployment({ nodeOptions: getOriginOptions(), hosts: ['127.0.0.1', '127.0.0.1', '127.0.0.1'], heap: '512m' });
  const coordinators = await deployment.startCoordinators({ isNew: true });
  const nodes = await deployment.startNodes(3);
  const findStaleNodes = async () => (await Promise.all(nodes.map(async node =>
    (await getClusterStatus(node)).nodes.filter(member => member.safeToStop).length < 3 ? [node] : []))).flat();
  let restarted;
  for (let attempt = 1; attempt <= (h.IS_CONTROL ? 2 : MAX_ATTEMPTS); attempt++) {
    const observer = nodes.find(node => !isLeader(coordinators[findLogClientCoordinator(node)])) ?? nodes[0];
    const coordinator = coordinators[findLogClientCoordinator(observer)];
    const index = (observer.index + 1) % 3;
    logStep(`attempt ${attempt}: n${index} restarts, and the ${isLeader(coordinator) ? 'leader' : 'follower'} that serves ${observer.id} hangs`);
    await h.killMember(nodes[index]);
    restarted = nodes[index] = deployment.startNode(index);
    if (h.IS_CONTROL) await h.waitUntilReady(restarted);
    await h.sleep(1000);
    await h.pauseMember(coordinator, PAUSE_MS);
    await Promise.all(nodes.map(node => h.waitUntilReady(node)));
    const hasRecovered = await h.waitUntil(async () => (await findStaleNodes()).length === 0, 10_000, 'safeToStop').catch(() => false);
    if (!hasRecovered) break;
  }

  logStep('all processes run and are ready; no further fault follows');
  const initialFailureCount = await countFailedLedgers(restarted);
  const outcomes = {};
  const deadline = Date.now() + 60_000;
  await Promise.all([0, 1, 2].map(async client => {
    for (let count = 0; Date.now() < deadline; count++) {
      const response = await h.runQuery(restarted, createRequest(`pod-${client}-${count}`, 20));
      const outcome = describeResponse(response);
      outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
      await h.sleep(200);
    }
  }));
  const fencedCount = await countFailedLedgers(restarted) - initialFailureCount;
  const staleNodes = await findStaleNodes();
  logStep(`queries at ${restarted.id}:`, outcomes, `failed ledgers: ${fencedCount}`);
  return [
    ...staleNodes.map(node => `after 70 s without a fault, ${node.id} still reports that nodes are not safe to stop`),
    ...(fencedCount > 0 ? [`${fencedCount} ledgers of the healthy node ${restarted.id} were fenced, and ${outcomes['201 without an end event'] ?? 0} streams were cut`] : []),
  ];
});

// Promises B3, P162, "Add and remove nodes" and "Queries that span an upgrade" in docs/operations/deployment.md.
// Trigger: a node is replaced as documented (add one, wait for --safe-to-stop, SIGTERM), and directly afterwards all processes get
// SIGTERM and start again, as for new certificates or an upgrade. With FAULT=crash, one node is killed and restarted instead.
// The control adds the node but removes none.
import * as h from './harness.mjs';
import { createDeployment, getClusterStatus, getOriginOptions, logStep, retryUnavailable, startChainPod } from './operator-support.mjs';

const RECOVERY_TIMEOUT_MS = 45_000;

await h.runScenario(async () => {
  const chain = {};
  const createRequest = await startChainPod(chain);
  const deployment = createDeployment({ nodeOptions: [...getOriginOptions(), '--drain-timeout', '1s'], hosts: Array(3).fill('127.0.0.1') });
  const coordinators = await deployment.startCoordinators({ isNew: true });
  let nodes = await deployment.startNodes(3);
  await h.waitUntil(async () => (await getClusterStatus(nodes[0])).underReplicatedLedgerCount === 0, 30_000, 'three copies of each ledger');

  nodes.push(deployment.startNode(3));
  await h.waitUntilReady(nodes[3]);

  let rowCount = 0;
  const stream = h.runQuery(nodes[0], createRequest(), { timeoutMs: 200_000, onEvent: event => { if (event.type === 'row') rowCount++; } });
  await h.waitUntil(() => rowCount > 3, 30_000, 'the first rows');
  if (!h.IS_CONTROL) {
    await deployment.waitUntilSafeToStop(nodes[2]);
    await h.killMember(nodes.splice(2, 1)[0], 'SIGTERM');
    logStep('n2 was safe to stop, and has been removed');
  }
  await h.sleep(Number(process.env.DELAY_MS ?? 0));

  if (process.env.FAULT === 'crash') {
    await h.killMember(nodes[0]);
    nodes[0] = deployment.startNode(0);
  } else {
    await Promise.all([...nodes, ...coordinators].map(member => h.killMember(member, 'SIGTERM')));
    await deployment.startCoordinators();
    nodes = nodes.map(node => deployment.startNode(node.index));
  }
  const unfinished = await stream;
  if (unfinished.end) throw new Error('expected an unfinished query');
  chain.isFinished = true;
  await Promise.all(nodes.map(node => h.waitUntilReady(node)));
  logStep(`all ${nodes.length} nodes are ready`);

  const violations = [];
  const response = await retryUnavailable(() => h.resumeQuery(nodes[1], unfinished.id, unfinished.rows.length), RECOVERY_TIMEOUT_MS);
  if (!response.end) violations.push(`after ${RECOVERY_TIMEOUT_MS} ms, the resume gets ${response.status}: ${response.json?.detail}`);
  const status = await getClusterStatus(nodes[1]);
  const unsafeIds = status.nodes.filter(node => !node.safeToStop).map(node => node.id);
  logStep(`not safe to stop: [${unsafeIds}]; ${status.underReplicatedLedgerCount} ledgers are under-replicated`);
  return violations;
});

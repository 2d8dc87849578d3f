// Promises P71, P109 and P164: a hung node adds about 3 s to a query.
// Trigger: queries are accepted while one of three nodes is down. Their executor hangs as soon as that node has joined again.
// CONTROL=1 submits the queries after the node has returned.
import * as h from './harness.mjs';
import { startQuery } from './faults-support.mjs';
import { createDeployment, getClusterStatus, getOriginOptions, logStep, retryUnavailable, startChainPod } from './operator-support.mjs';

const MAX_RESUME_DELAY_MS = 8000;

await h.runScenario(async () => {
  const chain = {};
  const createRequest = await startChainPod(chain);
  const deployment = createDeployment({ nodeOptions: getOriginOptions() });
  await deployment.startCoordinators();
  const [executor, other] = await deployment.startNodes(2);
  // Logs move one at a time, so some of these are certain to have two copies at the pause.
  async function submitQueries() {
    const started = [];
    for (const pod of ['a', 'b', 'c', 'd']) {
      started.push(await startQuery(executor, createRequest(pod)));
      // A cold node refuses a burst.
      await h.sleep(1000);
    }
    return started;
  }

  let queries = h.IS_CONTROL ? null : await submitQueries();
  const joining = deployment.startNode(2);
  if (h.IS_CONTROL) {
    await deployment.waitUntilSafeToStop(executor);
    await h.sleep(3000);
    queries = await submitQueries();
  }
  await h.waitUntil(async () => (await getClusterStatus(other))?.nodes.length === 3, 60_000, `${joining.id} to join`);
  process.kill(executor.pid, 'SIGSTOP');
  const pausedAtMs = performance.now();
  chain.isFinished = true;

  const delaysMs = await Promise.all(queries.map(async ({ id }) => {
    let delayMs = Infinity;
    const onEvent = event => { if (event.type === 'row') delayMs = Math.min(delayMs, Math.round(performance.now() - pausedAtMs)); };
    await retryUnavailable(() => h.resumeQuery(other, id, 0, { onEvent }), 60_000);
    return delayMs;
  }));
  logStep('first rows after the pause, in ms:', delaysMs.join(' '));
  const maxDelayMs = Math.max(...delaysMs);
  return maxDelayMs <= MAX_RESUME_DELAY_MS ? [] : [`with two healthy nodes, a query continued only ${maxDelayMs} ms after its executor hung`];
});

// Promises P71, P109 and P164: a hung node adds about 3 s to a query.
// Trigger: queries are accepted while one of three nodes is down. Their executor hangs as soon as that node has joined again.
// CONTROL=1 submits the queries after the node has returned.
import * as h from './harness.mjs';
import { startTwoCopyQueries } from './faults-support.mjs';
import { logStep, retryUnavailable } from './operator-support.mjs';

const MAX_RESUME_DELAY_MS = 8000;

await h.runScenario(async () => {
  const chain = {};
  const { executor, other, queries } = await startTwoCopyQueries(chain);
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

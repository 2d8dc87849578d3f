// Promises P109 and P164: a hung node adds about 3 s to a query.
// Trigger: queries are accepted while two of three nodes run. The one that is not their executor hangs as soon as the third has joined.
// CONTROL=1 submits the queries after the third node has joined.
import * as h from './harness.mjs';
import { startTwoCopyQueries } from './faults-support.mjs';
import { logStep } from './operator-support.mjs';

const MAX_ROW_GAP_MS = 8000;
const OBSERVATION_MS = 14_000;

await h.runScenario(async () => {
  const { other, queries } = await startTwoCopyQueries();
  process.kill(other.pid, 'SIGSTOP');
  const pausedAtMs = performance.now();

  const gapsMs = await Promise.all(queries.map(async ({ id, events }) => {
    let maxGapMs = 0;
    let lastRowAtMs = pausedAtMs;
    for (let rowCount = 0; performance.now() - pausedAtMs < OBSERVATION_MS; await h.sleep(50)) {
      maxGapMs = Math.max(maxGapMs, Math.round(performance.now() - lastRowAtMs));
      const currentRowCount = events.filter(event => event.type === 'row').length;
      if (currentRowCount > rowCount) [rowCount, lastRowAtMs] = [currentRowCount, performance.now()];
    }
    const lastEvent = events.find(event => ['end', 'error'].includes(event.type));
    if (lastEvent) throw new Error(`query ${id} ended during the pause: ${JSON.stringify(lastEvent)}`);
    return maxGapMs;
  }));
  logStep('longest time without a row, in ms:', gapsMs.join(' '));
  const maxGapMs = Math.max(...gapsMs);
  return maxGapMs <= MAX_ROW_GAP_MS ? [] : [`with two healthy nodes, a query sent no row for ${maxGapMs} ms after a node other than its executor hung`];
});

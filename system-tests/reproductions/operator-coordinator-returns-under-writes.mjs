// Promise 3: a coordinator that returns has the same data as the others.
// Trigger: the leader is cut off for CUT_SECONDS under writes, ROUND_COUNT times. With CONTROL=1, no coordinator is cut off.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { connect } from 'node:net';
import { text } from 'node:stream/consumers';
import * as h from './harness.mjs';
import { enterNetworkNamespace, startIsolatableEnsemble } from './faults-support.mjs';
import { createDeployment, getCoordinatorPort, logStep } from './operator-support.mjs';

const CUT_MS = 1000 * Number(process.env.CUT_SECONDS ?? 5);
const ROUND_COUNT = Number(process.env.ROUND_COUNT ?? 5);
const INDEXES = [0, 1, 2];

async function readMetrics(index) {
  const socket = connect(getCoordinatorPort(index), '127.0.0.1');
  socket.write('mntr');
  return Object.fromEntries((await text(socket)).split('\n').map(line => line.split('\t')));
}
const countMismatches = () => Promise.all(INDEXES.map(async index => Number((await readMetrics(index)).zk_digest_mismatches_count)));

enterNetworkNamespace();
await h.runScenario(async () => {
  const deployment = createDeployment({ hosts: INDEXES.map(() => '127.0.0.1') });
  const { coordinators, isolateCoordinators, findLeaderIndex } = await startIsolatableEnsemble(deployment, { javaOptions: '-Dzookeeper.4lw.commands.whitelist=mntr' });
  const load = spawn('java', ['-Xmx256m', '-cp', 'cli/target/lib/*', new URL('operator-ZnodeLoad.java', import.meta.url).pathname, ...INDEXES.map(index => `127.0.0.1:${getCoordinatorPort(index)}`)],
    { stdio: ['pipe', 'pipe', 'ignore'] });
  h.addCleanup(() => load.kill('SIGKILL'));
  let output = '';
  load.stdout.on('data', chunk => { output += chunk; });
  await h.waitUntil(() => output.includes('writing'), 60_000, 'the first writes');

  const violations = [];
  for (let round = 0; round < ROUND_COUNT && !h.IS_CONTROL; round++) {
    const index = findLeaderIndex();
    const previousCounts = await countMismatches();
    // Clients still reach the leader, so it logs writes that no follower receives.
    const delayMs = await isolateCoordinators([index], CUT_MS);
    await h.sleep(1000);
    const counts = await countMismatches();
    await h.sleep(2000);
    const laterCounts = await countMismatches();
    logStep(`coordinator ${index} serves ${delayMs} ms after its return; mismatches: ${previousCounts} before, ${counts} after 1 s, ${laterCounts} after 3 s`);
    if ([...counts, ...laterCounts].some(Number.isNaN)) logStep('a coordinator did not serve, so this round has no verdict');
    else if (String(counts) !== String(laterCounts)) violations.push(`digests still mismatch after coordinator ${index} has caught up`);
  }
  for (const index of INDEXES) {
    const { zk_snap_count: snapshotCount, zk_diff_count: diffCount } = await readMetrics(index);
    logStep(`coordinator ${index} sent ${snapshotCount} snapshots and ${diffCount} diffs, and logged ${coordinators[index].readLog().match(/First digest mismatch/g)?.length ?? 0} first mismatches`);
  }
  load.stdin.end();
  await once(load, 'close');
  const comparisons = output.match(/znodes=.*/g);
  if (comparisons?.length !== INDEXES.length) throw new Error(`expected a comparison for each coordinator, got ${output}`);
  logStep(comparisons);
  return comparisons.every(line => line.endsWith('differences=0')) ? violations : [...violations, `the coordinators' znodes differ: ${comparisons}`];
});

// Promise 3: service resumes when a majority of the coordinators returns.
// Trigger: all coordinators, or with LEADER_ONLY=1 the leader, are cut off for CUT_SECONDS. With CONTROL=1, the cut lasts 3 s.
import * as h from './harness.mjs';
import { enterNetworkNamespace, startIsolatableEnsemble } from './faults-support.mjs';
import { createDeployment } from './operator-support.mjs';

/** By default, the cut ends just after TCP's retransmission at 26 s. The next follows at 52 s. */
const CUT_MS = 1000 * Number(h.IS_CONTROL ? 3 : process.env.CUT_SECONDS ?? 30);
const MAX_DELAY_MS = 18_000;

enterNetworkNamespace();
await h.runScenario(async () => {
  const deployment = createDeployment({ hosts: ['127.0.0.1', '127.0.0.1', '127.0.0.1'] });
  const certificateDirectory = `${deployment.directory}/certificates`;
  const { exitCode, stderr } = await h.runCommand(['cluster', 'certificates', '--output-dir', certificateDirectory]);
  if (exitCode !== 0) throw new Error(`cannot create certificates: ${stderr}`);
  const { isolateCoordinators, findLeaderIndex } = await startIsolatableEnsemble(deployment, { options: ['--certificates', certificateDirectory] });

  const delayMs = await isolateCoordinators(process.env.LEADER_ONLY === '1' ? [findLeaderIndex()] : [0, 1, 2], CUT_MS);
  const summary = `all coordinators serve ${delayMs} ms after a cut of ${CUT_MS} ms`;
  console.log(summary);
  return delayMs <= MAX_DELAY_MS ? [] : [summary];
});

// Promises P173, P174, and "a majority of the coordinators runs or returns" in docs/guarantees.md.
// Trigger: the leader is restarted, as in a rolling restart, and gets SIGKILL while it copies the transactions of the new epoch: after
// it has written them, and before it writes `currentEpoch`. The window lasts one fsync, so up to MAX_ATTEMPT_COUNT restarts are tried.
// The other two coordinators are then restarted too, as after a power loss. The control sends SIGKILL after `Serving as`.
import { closeSync, openSync, readdirSync, readSync, watch } from 'node:fs';
import * as h from './harness.mjs';
import { createDeployment, getOriginOptions, logStep, retryUnavailable, startChainPod } from './operator-support.mjs';

const MAX_ATTEMPT_COUNT = h.IS_CONTROL ? 2 : 10;
const RECOVERY_TIMEOUT_MS = 30_000;
/** A transaction log has a header of 16 bytes and is preallocated with zeros. */
function hasTransaction(file) {
  const bytes = Buffer.alloc(32);
  const descriptor = openSync(file);
  readSync(descriptor, bytes, 0, bytes.length, 16);
  closeSync(descriptor);
  return bytes.some(byte => byte !== 0);
}

await h.runScenario(async () => {
  const createRequest = await startChainPod({ isFinished: true });
  const deployment = createDeployment({ nodeOptions: getOriginOptions(), hosts: Array(3).fill('127.0.0.1') });
  const coordinators = await deployment.startCoordinators({ isNew: true });
  const nodes = await deployment.startNodes(3);

  /** Returns the log of the new process once it serves or has exited. */
  async function restartCoordinator(index) {
    const logOffset = coordinators[index].readLog().length;
    const { child, readLog } = coordinators[index] = await deployment.startCoordinator(index);
    await h.waitUntil(() => child.exitCode !== null || child.signalCode !== null || readLog().slice(logOffset).includes('Serving as'), 60_000, 'the start');
    return readLog().slice(logOffset);
  }

  for (let attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
    const index = coordinators.findIndex(coordinator => coordinator.readLog().match(/Serving as \w+/g).at(-1).endsWith('LEADING'));
    await h.killMember(coordinators[index], 'SIGTERM');
    await h.sleep(3000);
    const directory = `${coordinators[index].dataDir}/version-2`;
    const earlierNames = readdirSync(directory);
    const watcher = h.IS_CONTROL ? null : watch(directory, (event, name) => {
      if (name.startsWith('log.') && !earlierNames.includes(name) && hasTransaction(`${directory}/${name}`)) coordinators[index].child.kill('SIGKILL');
    });
    await restartCoordinator(index);
    watcher?.close();
    coordinators[index].child.kill('SIGKILL');
    await h.sleep(500);

    const log = await restartCoordinator(index);
    logStep(`attempt ${attempt}: coordinator ${index} ${log.includes('Serving as') ? 'serves' : 'exits'}`);
    if (log.includes('Serving as')) continue;
    if ((await restartCoordinator(index)).includes('Serving as')) continue;

    const violations = [`coordinator ${index} exits at every start: ${log.match(/The current epoch[^"\n]*/)?.[0] ?? log.slice(-300)}`];
    await Promise.all(coordinators.filter((_, other) => other !== index).map(coordinator => h.killMember(coordinator)));
    await deployment.startCoordinators();
    await h.sleep(5000);
    const response = await retryUnavailable(() => h.runQuery(nodes[0], createRequest()), RECOVERY_TIMEOUT_MS);
    if (!response.end) violations.push(`after a restart of all three coordinators, new queries get ${response.status}: ${response.json?.detail}`);
    return violations;
  }
  return [];
});

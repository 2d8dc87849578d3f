// Promise P171, "a coordinator with a full disk exits and names the cause". Trigger: the leader's disk (tmpfs in a private mount namespace)
// fills, the leader exits, and it is started again as its supervisor would. The control stops it with SIGTERM and does not fill the disk.
import { execFileSync, spawnSync } from 'node:child_process';
import { mkdirSync } from 'node:fs';
import * as h from './harness.mjs';
import { createDeployment, enterNamespaces, getOriginOptions, logStep } from './operator-support.mjs';

const EXIT_TIMEOUT_MS = 45_000;

enterNamespaces();
await h.runScenario(async () => {
  const deployment = createDeployment({ nodeOptions: getOriginOptions(), hosts: Array(3).fill('127.0.0.1') });
  for (const index of [0, 1, 2]) {
    const disk = `${deployment.directory}/coordinator-${index}`;
    mkdirSync(disk);
    execFileSync('mount', ['-t', 'tmpfs', '-o', 'size=100m', 'tmpfs', disk]);
    h.addCleanup(() => execFileSync('umount', ['--lazy', disk]));
  }
  const coordinators = await deployment.startCoordinators({ isNew: true });
  await deployment.startNodes(3);
  const index = coordinators.findIndex(coordinator => coordinator.readLog().match(/Serving as \w+/g)?.at(-1).endsWith('LEADING'));
  const fillerFile = `${coordinators[index].dataDir}/other-data`;

  /** Returns once the new process serves or has exited, or after `timeoutMs`. */
  async function restartLeader(timeoutMs) {
    const logOffset = coordinators[index].readLog().length;
    const { child, readLog } = coordinators[index] = await deployment.startCoordinator(index);
    const isServing = () => readLog().slice(logOffset).includes('Serving as');
    for (const deadline = Date.now() + timeoutMs; child.exitCode === null && !isServing() && Date.now() < deadline;) await h.sleep(100);
    return { isServing: isServing(), exitCode: child.exitCode, log: readLog().slice(logOffset) };
  }

  if (h.IS_CONTROL) coordinators[index].child.kill('SIGTERM');
  else spawnSync('dd', ['if=/dev/zero', `of=${fillerFile}`, 'bs=4k']);
  await h.waitUntil(() => coordinators[index].child.exitCode !== null, 30_000, 'the leader to exit');
  await h.sleep(2000);

  const { isServing, exitCode, log } = await restartLeader(EXIT_TIMEOUT_MS);
  logStep(`the log of the new process:\n${log.slice(0, 1500)}`);
  logStep('characters in the logs of the coordinators:', coordinators.map(coordinator => coordinator.readLog().length).join(', '));
  if (isServing || (exitCode !== null && log.includes('No space left'))) return [];
  return [`${EXIT_TIMEOUT_MS} ms after its start on a full disk, the coordinator does not serve, has exit code ${exitCode}, and ${log.includes('No space left') ? 'names' : 'does not name'} the cause`];
});

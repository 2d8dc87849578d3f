// Promises P171 and P174. Trigger: the leader restarts while its disk (tmpfs in a private mount namespace) has 12 KiB free, so the disk
// fills while it copies the new epoch's transactions. The disk is then freed. The control leaves 10 MiB free.
import { execFileSync, spawnSync } from 'node:child_process';
import { mkdirSync, rmSync, statSync, truncateSync } from 'node:fs';
import * as h from './harness.mjs';
import { createDeployment, enterNamespaces, getOriginOptions, logStep } from './operator-support.mjs';

const FREE_BYTES = h.IS_CONTROL ? 10 << 20 : 12 << 10;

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

  await h.killMember(coordinators[index], 'SIGTERM');
  await h.sleep(3000);
  spawnSync('dd', ['if=/dev/zero', `of=${fillerFile}`, 'bs=4k']);
  truncateSync(fillerFile, statSync(fillerFile).size - FREE_BYTES);
  const firstStart = await restartLeader(20_000);
  logStep('with the filled disk:', firstStart.log.trim().split('\n').at(-1).slice(0, 250));
  if (firstStart.exitCode === null) await h.killMember(coordinators[index]);
  rmSync(fillerFile);

  if ((await restartLeader(30_000)).isServing) return [];
  if (coordinators[index].child.exitCode === null) return ['the coordinator does not serve 30 s after its disk was freed'];
  const { isServing, log } = await restartLeader(30_000);
  return isServing ? [] : [`after its disk was freed, the coordinator exits at every start: ${log.match(/The current epoch[^"\n]*/)?.[0] ?? log.slice(-300)}`];
});

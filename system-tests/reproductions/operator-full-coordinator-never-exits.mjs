// Promises P171, "a coordinator with a full disk exits and names the cause", and P173, "nothing is fetched until [a majority] returns".
// Trigger: the coordinators' disks (tmpfs in a private mount namespace) are full for 20 s, under a supervisor like
// deploy/ltq-coordinator.service. In the control, the coordinators are stopped for that time instead.
import { execFileSync, spawnSync } from 'node:child_process';
import { mkdirSync, rmSync } from 'node:fs';
import * as h from './harness.mjs';
import { createDeployment, enterNamespaces, getOriginOptions, logStep, retryUnavailable, startChainPod } from './operator-support.mjs';

const FULL_MS = 20_000;
const RESTART_DELAY_MS = 2000;
const RECOVERY_TIMEOUT_MS = 40_000;

enterNamespaces();
await h.runScenario(async () => {
  const createRequest = await startChainPod({ isFinished: true });
  const deployment = createDeployment({ nodeOptions: getOriginOptions(), hosts: Array(3).fill('127.0.0.1') });
  const disks = [0, 1, 2].map(index => `${deployment.directory}/coordinator-${index}`);
  for (const disk of disks) {
    mkdirSync(disk);
    execFileSync('mount', ['-t', 'tmpfs', '-o', 'size=100m', 'tmpfs', disk]);
    h.addCleanup(() => execFileSync('umount', ['--lazy', disk]));
  }
  const coordinators = await deployment.startCoordinators({ isNew: true });
  const nodes = await deployment.startNodes(3);
  const query = await h.runQuery(nodes[0], createRequest());

  const hasExited = index => coordinators[index].child.exitCode !== null || coordinators[index].child.signalCode !== null;
  let isSupervised = true;
  async function superviseCoordinator(index) {
    for (; isSupervised; await h.sleep(100)) {
      if (!hasExited(index)) continue;
      await h.sleep(RESTART_DELAY_MS);
      coordinators[index] = await deployment.startCoordinator(index);
    }
  }

  if (h.IS_CONTROL) {
    await Promise.all(coordinators.map(coordinator => h.killMember(coordinator)));
    await h.sleep(FULL_MS);
  }
  const supervisors = Promise.all([0, 1, 2].map(superviseCoordinator));
  if (!h.IS_CONTROL) {
    for (const disk of disks) spawnSync('dd', ['if=/dev/zero', `of=${disk}/other-data`, 'bs=4k']);
    await h.sleep(FULL_MS);
    for (const disk of disks) rmSync(`${disk}/other-data`);
  }

  const response = await retryUnavailable(() => h.runQuery(nodes[0], createRequest()), RECOVERY_TIMEOUT_MS);
  isSupervised = false;
  await supervisors;
  const violations = response.end ? [] : [`${RECOVERY_TIMEOUT_MS} ms after the disks were freed, new queries get ${response.status}: ${response.json?.detail}`];
  if (response.end && !(await retryUnavailable(() => h.resumeQuery(nodes[1], query.id, 0), 20_000)).end) violations.push('the ended query is lost');

  await Promise.all(coordinators.map(async (coordinator, index) => {
    logStep(`coordinator ${index}:`, coordinator.readLog().trim().split('\n').at(-1).slice(0, 170));
    coordinator.child.kill('SIGTERM');
    await h.waitUntil(() => hasExited(index), 10_000, 'the exit').catch(() => violations.push(`coordinator ${index} has not exited, and ignores SIGTERM`));
  }));
  return violations;
});

// Promise P69 and docs/guarantees.md: a query continues if the nodes keep their disks and the client keeps resuming.
// Trigger: the disks of two of three nodes hang for longer than the retention, and then respond again.
// CONTROL=1 pauses the two processes for as long instead. Needs gcc.
import { execFileSync } from 'node:child_process';
import { rmSync, writeFileSync } from 'node:fs';
import { fileURLToPath } from 'node:url';
import * as h from './harness.mjs';
import { createDeployment, createRequest, describeResponse, getOriginOptions, logStep, startQuery, startValuePod } from './storage-support.mjs';

const RETENTION_SECONDS = Number(process.env.RETENTION_SECONDS ?? 30);
const OUTAGE_MS = (RETENTION_SECONDS + 45) * 1000;
const DOCUMENT_COUNT = 100;

await h.runScenario(async () => {
  await startValuePod();
  const deployment = createDeployment({ nodeOptions: [...getOriginOptions(), '--retention', `${RETENTION_SECONDS}s`], heap: '384m' });
  const env = { LD_PRELOAD: `${deployment.directory}/block_syncs.so`, FAULT_FILE: `${deployment.directory}/fault` };
  execFileSync('gcc', ['-shared', '-fPIC', '-o', env.LD_PRELOAD, fileURLToPath(new URL('storage-block_syncs.c', import.meta.url))]);
  await deployment.startCoordinators();
  const nodes = [0, 1, 2].map(index => deployment.startNode(index, { env: index === 0 ? {} : env }));
  await Promise.all(nodes.map(node => h.waitUntilReady(node)));
  await h.sleep(3000);
  const query = await startQuery(nodes[0], createRequest('alice', DOCUMENT_COUNT), 10);

  logStep('the outage begins');
  const outage = h.IS_CONTROL ? Promise.all(nodes.slice(1).map(node => h.pauseMember(node, OUTAGE_MS)))
    : Promise.resolve(writeFileSync(env.FAULT_FILE, '')).then(() => h.sleep(OUTAGE_MS)).then(() => rmSync(env.FAULT_FILE));
  let stream = await query.response;
  let rowCount = stream.rows.length;
  let attemptCount = 0;
  logStep('the stream stops after', rowCount, 'rows:', describeResponse(stream));
  for (const deadline = Date.now() + OUTAGE_MS + 60_000; !stream.end && !stream.failure && stream.status !== 404 && Date.now() < deadline; attemptCount++) {
    await h.sleep(500);
    stream = await h.resumeQuery(nodes[0], query.id, rowCount, { timeoutMs: 30_000 });
    rowCount += stream.rows.length;
  }
  logStep(rowCount, 'rows after', attemptCount, 'resumes:', describeResponse(stream));
  await outage;
  if (stream.end && rowCount === DOCUMENT_COUNT) return [];
  await Promise.all(nodes.map(node => h.waitUntilReady(node)));
  const responses = await Promise.all(nodes.map(node => h.resumeQuery(node, query.id, rowCount)));
  return [`after ${rowCount} of ${DOCUMENT_COUNT} rows and ${attemptCount} resumes without a break, the query got ${stream.status}; once all nodes are ready, they answer ${responses.map(response => response.status)}`];
});

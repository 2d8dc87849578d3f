// Promises P10 and B2, and docs/operations/failures.md: a node that cannot reach the pods hands them over after about 15 to 30 s.
// Trigger: a node restarts behind a firewall that drops its packets to the pods. The control rejects those packets instead.
import { execFileSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import * as h from './harness.mjs';
import { enterNetworkNamespace } from './faults-support.mjs';

const POD_COUNT = 60;
const GROUP_ID = 7000;
const MAX_HANDOVER_SECONDS = 60;
const OBSERVATION_SECONDS = Number(process.env.OBSERVATION_SECONDS ?? 70);

enterNetworkNamespace();
await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  await h.startServer(origin, (request, response) => h.sendTurtle(response, '<#it> <urn:x:value> 1 .'));
  const cluster = await h.startCluster();
  const [healthyNode, , unroutedNode] = cluster.nodes;
  const readAllPods = () => h.runQuery(healthyNode, { query: 'SELECT * { ?s <urn:x:value> ?v }', reachability: { rule: 'none' },
    seeds: Array.from({ length: POD_COUNT }, (_, index) => `${origin}/pod${index}/${Date.now()}`) });
  if ((await readAllPods()).end?.status !== 'complete') throw new Error('the query before the fault is not complete');

  await h.killMember(unroutedNode, 'SIGTERM');
  execFileSync('nft', ['-f', '-'], { input: `table inet faults { chain cut { type filter hook output priority 0;
    meta skgid ${GROUP_ID} tcp dport ${new URL(origin).port} ${h.IS_CONTROL ? 'reject with tcp reset' : 'drop'}; }; }` });
  h.restartMember(unroutedNode, ['setpriv', `--regid=${GROUP_ID}`, '--clear-groups', ...unroutedNode.command]);
  await h.waitUntil(async () => (await readAllPods()).end?.counts.failed > 0, 90_000, 'the restarted node to own pods');

  const startMs = Date.now();
  const getElapsedSeconds = () => Math.round((Date.now() - startMs) / 1000);
  const hasHandedOver = () => readFileSync(unroutedNode.logFile, 'utf8').includes('Handing over all pods');
  let lastFailure;
  for (; getElapsedSeconds() < OBSERVATION_SECONDS; await h.sleep(500)) {
    const { rows, end } = await readAllPods();
    console.log(`${getElapsedSeconds()} s: ${rows.length} of ${POD_COUNT} rows, ${JSON.stringify(end?.reasons)}, handover logged: ${hasHandedOver()}`);
    if (end?.status === 'complete' && hasHandedOver()) break;
    if (end?.status === 'partial') lastFailure = { seconds: getElapsedSeconds(), rowCount: rows.length, reasons: end.reasons };
  }
  return lastFailure?.seconds > MAX_HANDOVER_SECONDS
    ? [`${lastFailure.seconds} s after the first failure, a query still reads ${lastFailure.rowCount} of ${POD_COUNT} working pods: ${JSON.stringify(lastFailure.reasons)}`] : [];
});

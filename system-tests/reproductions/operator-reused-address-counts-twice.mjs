// Promises B3, P64 and P170: a row is sent only after two nodes have synced it, and an offset never changes its row.
// Trigger: a node restarts with another IP address, and an added node gets its former one. CONTROL=1 gives the added node an unused address.
// /etc/hosts is a bind mount in a private mount namespace.
import { execFileSync, spawn } from 'node:child_process';
import { closeSync, openSync, rmSync, writeFileSync } from 'node:fs';
import * as h from './harness.mjs';
import { createDeployment, enterNamespaces, getClusterStatus, getOriginOptions, logStep, retryUnavailable } from './operator-support.mjs';
import { createRequest, describeResponse, startQuery } from './storage-support.mjs';

const DOCUMENT_COUNT = 80;
const PORT = h.BASE_PORT + 50;

enterNamespaces();
await h.runScenario(async () => {
  // The pods answer in a random order, as real ones do.
  await h.startServer(h.getPodOrigin(), (request, response) =>
    setTimeout(() => h.sendTurtle(response, `<#it> <urn:x:value> "${request.url}" .`), request.url.startsWith('/slow') ? Math.random() * 8000 : 0));
  const deployment = createDeployment();
  const writeHosts = suffixes => writeFileSync(`${deployment.directory}/hosts`, `127.0.0.1 localhost\n${suffixes.map((suffix, index) => `127.0.0.${suffix} n${index}\n`).join('')}`);
  const addedSuffix = h.IS_CONTROL ? 14 : 11;
  writeHosts([10, 11, 12, addedSuffix]);
  execFileSync('mount', ['--bind', `${deployment.directory}/hosts`, '/etc/hosts']);

  // All nodes use the same ports, as on separate machines.
  function startNode(index) {
    const node = { dataDir: `${deployment.directory}/node-${index}`, url: `http://n${index}:${PORT}` };
    const log = openSync(`${node.dataDir}.log`, 'a');
    const child = spawn('bin/ltq', ['node', '--node-id', `n${index}`, '--data-dir', node.dataDir, '--coordinators', `127.0.0.1:${h.BASE_PORT + 20}`, '--bind', `n${index}`,
      '--port', String(PORT), '--operator-token-file', `${deployment.directory}/operator-token`, '--warm-up', '0s', ...getOriginOptions()],
    { stdio: ['ignore', log, log], env: { ...process.env, LTQ_JAVA_OPTS: '-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2' } });
    closeSync(log);
    h.addCleanup(() => child.kill('SIGKILL'));
    return { ...node, pid: child.pid };
  }
  await deployment.startCoordinators();
  const nodes = [0, 1, 2].map(startNode);
  await Promise.all(nodes.map(node => h.waitUntilReady(node, 40_000)));

  logStep('n1 restarts with another address, and n3 is added');
  await h.killMember(nodes[1], 'SIGTERM');
  writeHosts([10, 13, 12, addedSuffix]);
  nodes[3] = startNode(3);
  nodes[1] = startNode(1);
  for (let count = 0, deadline = Date.now() + 34_000; Date.now() < deadline; await h.sleep(200)) { // Longer than the JVM's DNS cache.
    await h.runQuery(nodes[0], createRequest(`pod-${count++}`, 1), { timeoutMs: 1000 });
  }
  await Promise.all(nodes.map(node => h.waitUntilReady(node, 40_000)));
  await h.sleep(2000);
  const status = await getClusterStatus(nodes[1]);
  logStep(`${status.nodes.filter(node => node.load?.ready).length} nodes are ready, ${status.underReplicatedLedgerCount} ledgers are under-replicated`);

  const seeds = Array.from({ length: DOCUMENT_COUNT }, (_, index) => `${h.getPodOrigin()}/slow-${index}/document`);
  const query = await startQuery(nodes[0], createRequest('', 0, { seeds, timeoutMs: 120_000, fetchTimeoutMs: 20_000 }), 3);
  logStep('n2 crashes; 3 s later n0 crashes and n3 loses its disk; all start again');
  await h.killMember(nodes[2]);
  await h.sleep(3000);
  await Promise.all([nodes[0], nodes[3]].map(node => h.killMember(node)));
  const first = await query.response;
  rmSync(nodes[3].dataDir, { recursive: true });
  for (const index of [0, 2, 3]) nodes[index] = startNode(index);
  const resumed = await retryUnavailable(() => h.resumeQuery(nodes[1], query.id, first.rows.length), 50_000);
  const earlierValues = new Set(first.rows.map(row => row.bindings.v.value));
  const repeatedCount = resumed.rows.filter(row => earlierValues.has(row.bindings.v.value)).length;
  logStep(`${first.rows.length} rows before the crash; resume: ${describeResponse(resumed)}, ${resumed.rows.length} rows, ${repeatedCount} repeated`);
  if (!resumed.end) return [`the resume gets ${describeResponse(resumed)}`];
  return repeatedCount === 0 ? [] : [`the resume repeats ${repeatedCount} rows and omits as many, with the status ${resumed.end.status}`];
});

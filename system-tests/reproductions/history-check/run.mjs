// Runs a cluster under load and faults, writes the record and checks it. See README.md.
import { execFileSync, spawnSync } from 'node:child_process';
import { once } from 'node:events';
import { copyFileSync, mkdirSync, readFileSync, writeFileSync } from 'node:fs';
import { resolve } from 'node:path';
import { parseArgs } from 'node:util';
import { Worker } from 'node:worker_threads';
import * as h from '../harness.mjs';
import { checkRecord, summarizeRecord } from './check.mjs';
import { createClients, PUBLIC_URL } from './clients.mjs';
import { createFaults } from './faults.mjs';
import { createRandom } from './random.mjs';

const defaults = { seed: '1', nodes: '3', zones: '0', pods: 'http1', seconds: '120', rate: '4', faults: 'all', output: 'history' };
const { values: options } = parseArgs({ options: Object.fromEntries(Object.entries(defaults).map(([name, value]) => [name, { type: 'string', default: value }])) });

if (!process.env.IN_NETWORK_NAMESPACE) {
  const child = spawnSync('unshare', ['--net', 'sh', '-c', 'ip link set lo up && exec "$@"', 'sh', ...process.argv], { stdio: 'inherit', env: { ...process.env, IN_NETWORK_NAMESPACE: '1' } });
  process.exit(child.status ?? 2);
}

await h.runScenario(async () => {
  const { seed, output: outputDirectory } = options;
  mkdirSync(outputDirectory, { recursive: true });
  const hasSubdomains = options.pods !== 'http1';
  const origins = [1, 2, 3].map(index => hasSubdomains ? `https://*.pods.localhost:${h.BASE_PORT + index}` : h.getPodOrigin(index));
  const [keyFile, certificateFile] = ['key', 'certificate'].map(name => resolve(outputDirectory, `${name}.pem`));
  execFileSync('openssl', ['req', '-x509', '-newkey', 'ec', '-pkeyopt', 'ec_paramgen_curve:P-256', '-nodes', '-keyout', keyFile, '-out', certificateFile,
    '-subj', '/CN=pods', '-addext', 'subjectAltName=DNS:*.pods.localhost'], { stdio: 'ignore' });
  const tls = hasSubdomains && { key: readFileSync(keyFile, 'utf8'), cert: readFileSync(certificateFile, 'utf8') };
  const directOptions = options.pods === 'direct' ? origins.flatMap(origin => ['--direct-origin', origin]) : [];
  const issuer = await h.startIssuer();
  const pods = new Worker(new URL('./pods.mjs', import.meta.url), { workerData: { seed, origins, tls, issuer: h.ISSUER } });
  const zoneOptions = options.zones === '0' ? [] : ['--zones', options.zones];
  const cluster = await h.startCluster({ origins, nodeCount: Number(options.nodes), heap: '768m', hasIssuer: true, options: ['--allow-anonymous', '--public-url', PUBLIC_URL, '--retention', '15m', '--pod-ca-file', certificateFile, ...zoneOptions, ...directOptions] });
  h.addCleanup(() => [...cluster.nodes, ...cluster.coordinators].forEach(member => copyFileSync(member.logFile, `${outputDirectory}/${member.id}.log`)));
  const random = createRandom(seed, 'faults');
  const faults = [];
  const { faultNames, injectFault } = await createFaults(cluster, random, fault => faults.push(fault));
  const selectedNames = { all: faultNames, none: [] }[options.faults] ?? options.faults.split(',');
  const clients = createClients({ seed, nodes: cluster.nodes, issuer, origins });

  let isStopped = false;
  const clusterViolations = [];
  const load = clients.runLoad(Number(options.rate), () => isStopped);
  clients.saturatePods(() => isStopped);
  await h.sleep(8000);
  try {
    for (const endMs = Date.now() + 1000 * options.seconds; Date.now() < endMs; await h.sleep(random.nextInt(1500, 6000))) {
      if (selectedNames.length > 0) await injectFault(options.faults === 'all' ? random.pickItem(selectedNames) : selectedNames[faults.length % selectedNames.length]);
    }
  } catch (error) {
    clusterViolations.push(`P165: after ${JSON.stringify(faults.at(-1))}: ${error.message}`);
  }
  isStopped = true;
  await load;
  if (clusterViolations.length === 0) await clients.auditSessions();
  const readStatus = async () => (await h.callApi(`${cluster.nodes[0].url}/v1/cluster`, { token: cluster.operatorToken })).json;
  await h.waitUntil(async () => (await readStatus())?.nodes?.every(node => node.load?.runningQueryCount === 0), 30_000, 'no running query')
    .catch(error => clusterViolations.push(`P165: ${error.message}`));

  const signatures = clients.users.flatMap(user => ['-e', user.token.split('.')[2]]);
  const filesWithTokens = spawnSync('grep', ['-rlF', ...signatures, cluster.dataDirectory], { encoding: 'utf8' }).stdout.split('\n').filter(Boolean);
  pods.postMessage('report');
  const [{ responses, bodies }] = await once(pods, 'message');
  const recordText = JSON.stringify({ options, faults, sessions: clients.sessions, responses, bodies, filesWithTokens, clusterViolations });
  writeFileSync(`${outputDirectory}/record.json`, recordText);
  const record = JSON.parse(recordText);
  console.log(summarizeRecord(record));
  return checkRecord(record);
});

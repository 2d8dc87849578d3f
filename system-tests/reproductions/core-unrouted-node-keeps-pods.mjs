// Promises P10, B2, docs/operations/failures.md ("A node cannot reach the pods"). One of three nodes has had no route to any pod since its start.
// Trigger: the queries also link to one server that is down for all nodes. With CONTROL=1, they do not. Needs root and nftables.
import { execFileSync } from 'node:child_process';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { createSecureServer } from 'node:http2';
import { tmpdir } from 'node:os';
import * as f from './faults-support.mjs';
import * as h from './harness.mjs';
import * as load from './load-support.mjs';

const ORIGIN_COUNT = Number(process.env.ORIGIN_COUNT ?? 3);
const SEED_COUNT = 60;
const DURATION_MS = 55_000;
/** The manual promises the handover "after about 15 to 30 s". */
const HANDOVER_TIMEOUT_MS = 45_000;

const getSecureOrigin = index => h.getPodOrigin(index).replace('http:', 'https:');

f.enterNetworkNamespace();
await h.runScenario(async () => {
  const origins = load.createRange(ORIGIN_COUNT).map(index => getSecureOrigin(1 + index));
  const stoppedOrigin = getSecureOrigin(19);
  const directory = mkdtempSync(`${tmpdir()}/ltq-certificate-`);
  h.addCleanup(() => rmSync(directory, { recursive: true }));
  execFileSync('openssl', ['req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-keyout', `${directory}/key.pem`, '-out', `${directory}/certificate.pem`,
    '-subj', '/CN=pods', '-addext', 'subjectAltName=IP:127.0.0.1'], { stdio: 'ignore' });
  const tlsOptions = { key: readFileSync(`${directory}/key.pem`), cert: readFileSync(`${directory}/certificate.pem`) };
  for (const origin of origins) {
    createSecureServer(tlsOptions, (request, response) => h.sendTurtle(response, '<#it> <urn:x:name> "name" .')).listen(new URL(origin).port, '127.0.0.1');
  }
  const cluster = await h.startCluster({ origins: [...origins, stoppedOrigin], options: ['--pod-ca-file', `${directory}/certificate.pem`] });
  await f.createFirewall(cluster);
  // createFirewall marks the connections of the third node with 7002.
  execFileSync('nft', ['-f', '-'], { input: `add rule inet faults cut meta l4proto tcp ct mark 7002 ct original proto-dst ${h.BASE_PORT + 1}-${h.BASE_PORT + 19} drop` });
  const startMs = performance.now();
  const results = await load.runOpenLoop(2, DURATION_MS, async round => {
    const elapsedMs = performance.now() - startMs;
    const seeds = load.createRange(SEED_COUNT).map(index => `${origins[index % ORIGIN_COUNT]}/pod${(round * SEED_COUNT + index) % 600}/${round}`);
    if (!h.IS_CONTROL) seeds.push(`${stoppedOrigin}/pod${round}/profile`);
    return { elapsedMs, ...await h.runQuery(cluster.nodes[0], { ...load.createSmallQuery(), seeds }) };
  });
  const ended = results.filter(result => result.end);
  console.log(`missing rows by start time: ${ended.filter((_, index) => index % 8 === 0).map(result => `${Math.round(result.elapsedMs / 1000)} s: ${SEED_COUNT - result.rows.length}`).join(', ')}`);
  console.log(readFileSync(cluster.nodes[2].logFile, 'utf8').match(/.*(Handing over|Taking the pods).*/g)?.join('\n') ?? 'no handover');
  const late = ended.filter(result => result.elapsedMs > HANDOVER_TIMEOUT_MS);
  if (late.length === 0) throw new Error(`no late query ended: ${load.countValues(results.map(load.describeOutcome))}`);
  const incomplete = late.filter(result => result.rows.length < SEED_COUNT);
  return incomplete.length === 0 ? [] : [`${incomplete.length} of ${late.length} queries after ${load.formatSeconds(HANDOVER_TIMEOUT_MS)} lack working pods, the last with ${JSON.stringify(incomplete.at(-1).end.reasons)}`];
});

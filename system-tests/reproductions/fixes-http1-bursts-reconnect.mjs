// A regression of latency against 6a36ad67 (P109). A distant HTTP/1.1 server with TLS hosts many pods, and a query reads one document of each.
// Trigger: 3 s without a query between two queries. With CONTROL=1, the next query starts at once.
// HANDSHAKES_PER_SECOND is for measurements only: with it, the first queries are slow too, so compare the printed durations.
import { execFileSync } from 'node:child_process';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { createServer } from 'node:https';
import { connect, createServer as createTcpServer } from 'node:net';
import { tmpdir } from 'node:os';
import * as h from './harness.mjs';
import * as load from './load-support.mjs';

const POD_COUNT = Number(process.env.POD_COUNT ?? 600);
const ONE_WAY_DELAY_MS = Number(process.env.ONE_WAY_DELAY_MS ?? 20);
const RESPONSE_DELAY_MS = Number(process.env.RESPONSE_DELAY_MS ?? 300);
const HANDSHAKES_PER_SECOND = Number(process.env.HANDSHAKES_PER_SECOND ?? Infinity);
const ROUND_COUNT = 4;

await h.runScenario(async () => {
  const origin = h.getPodOrigin().replace('http:', 'https:');
  const directory = mkdtempSync(`${tmpdir()}/ltq-certificate-`);
  h.addCleanup(() => rmSync(directory, { recursive: true }));
  execFileSync('openssl', ['req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-keyout', `${directory}/key.pem`, '-out', `${directory}/certificate.pem`,
    '-subj', '/CN=pods', '-addext', 'subjectAltName=IP:127.0.0.1'], { stdio: 'ignore' });
  const server = createServer({ key: readFileSync(`${directory}/key.pem`), cert: readFileSync(`${directory}/certificate.pem`) },
    (request, response) => setTimeout(() => h.sendTurtle(response, '<#it> <urn:x:name> "name" .'), RESPONSE_DELAY_MS));
  server.keepAliveTimeout = 75_000;
  server.listen({ port: h.BASE_PORT + 2, host: '127.0.0.1', backlog: 4096 });
  let connectionCount = 0;
  let nextHandshakeMs = 0;
  createTcpServer({ noDelay: true }, async client => {
    connectionCount++;
    client.on('error', () => {});
    nextHandshakeMs = Math.max(performance.now(), nextHandshakeMs + 1000 / HANDSHAKES_PER_SECOND);
    await h.sleep(nextHandshakeMs - performance.now());
    if (client.destroyed) return;
    const upstream = connect({ port: h.BASE_PORT + 2, host: '127.0.0.1', noDelay: true });
    for (const [source, target] of [[client, upstream], [upstream, client]]) {
      source.on('data', chunk => setTimeout(() => target.write(chunk), ONE_WAY_DELAY_MS)).on('error', () => {})
        .on('close', () => setTimeout(() => target.destroy(), ONE_WAY_DELAY_MS + 5));
    }
  }).listen({ port: h.BASE_PORT + 1, host: '127.0.0.1', backlog: 4096 });
  const cluster = await h.startCluster({ origins: [origin], options: ['--pod-ca-file', `${directory}/certificate.pem`] });
  const results = [];
  for (let round = 0; round < 4 + ROUND_COUNT; round++) {
    if (round >= 4 && !h.IS_CONTROL) await h.sleep(3000);
    connectionCount = 0;
    const seeds = load.createRange(POD_COUNT).map(index => `${origin}/pod${index}/${round}`);
    const result = await h.runQuery(cluster.nodes[0], { ...load.createSmallQuery(), seeds });
    console.log(`round ${round}: ${load.describeOutcome(result)}, ${result.rows.length} rows, ${Math.round(result.durationMs)} ms, ${connectionCount} new connections, ${JSON.stringify(result.end?.reasons)}`);
    results.push(result);
  }
  const warmDurationMs = Math.min(...results.slice(0, 4).map(result => result.durationMs));
  const medianMs = load.getQuantile(results.slice(4).map(result => result.durationMs), 0.5);
  return medianMs < 1.5 * warmDurationMs ? [] : [`the median query took ${Math.round(medianMs)} ms, against ${Math.round(warmDurationMs)} ms over open connections`];
});

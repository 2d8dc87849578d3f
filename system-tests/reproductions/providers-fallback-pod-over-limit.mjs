// Promise 5: a pod receives at most 10 requests in a second. Needs openssl.
// Trigger: a provider with a subdomain per pod answers for unknown hosts from its first pod, as nginx does with its default server.
// With CONTROL=1, it answers 404 for them itself.
import { execFileSync } from 'node:child_process';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { createSecureServer } from 'node:http2';
import { tmpdir } from 'node:os';
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';
import { enterNamespaces } from './operator-support.mjs';

const HOST_COUNT = 100;
const PORT = h.BASE_PORT + 1;
const ORIGIN = `https://*.pods.localhost:${PORT}`;

enterNamespaces();
await h.runScenario(async () => {
  const directory = mkdtempSync(`${tmpdir()}/ltq-certificate-`);
  h.addCleanup(() => rmSync(directory, { recursive: true }));
  execFileSync('openssl', ['req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-keyout', `${directory}/key.pem`, '-out', `${directory}/certificate.pem`,
    '-subj', '/CN=pods', '-addext', 'subjectAltName=DNS:*.pods.localhost'], { stdio: 'ignore' });
  const firstPodArrivals = [];
  createSecureServer({ key: readFileSync(`${directory}/key.pem`), cert: readFileSync(`${directory}/certificate.pem`) }, (request, response) => {
    const label = request.authority.split('.')[0];
    if (!label.startsWith('user') && !h.IS_CONTROL) firstPodArrivals.push({ timeMs: performance.now() });
    if (request.url !== `/posts/${label}`) return response.writeHead(404).end();
    h.sendTurtle(response, `<> <urn:x:value> "${label}" .`);
  }).on('sessionError', () => {}).listen({ port: PORT, host: '127.0.0.1', backlog: 4096 });
  const { nodes } = await h.startCluster({ origins: [ORIGIN], nodeCount: 1, hasPodPatterns: false, options: ['--pod-ca-file', `${directory}/certificate.pem`, '--pod-pattern', ORIGIN] });

  const violations = [];
  for (const round of g.createRange(8)) {
    firstPodArrivals.length = 0;
    const seeds = g.createRange(HOST_COUNT, index => `https://user${round}-${index}.pods.localhost:${PORT}/posts/user${round}-${index}`);
    const { rows, end } = await h.runQuery(nodes[0], g.createRequest(seeds));
    await h.sleep(1100);
    const peakCount = h.getPeakRate(firstPodArrivals);
    const summary = `round ${round}: ${end.status} with ${rows.length} of ${HOST_COUNT} rows; the first pod got ${peakCount} requests in one second`;
    console.log(summary);
    if (peakCount > 10) violations.push(summary);
  }
  return violations;
});

// Promises 2 and 4: each document is read from its own host's server, and only that server gets the credential. Needs openssl.
// Trigger: a provider has one wildcard certificate, and selects the backend by the TLS server name, as HAProxy does with `ssl_fc_sni`.
// A name without a backend gets the default one. With CONTROL=1, it selects by the request's authority.
import { execFileSync } from 'node:child_process';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { createSecureServer } from 'node:http2';
import { tmpdir } from 'node:os';
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';
import { enterNamespaces } from './operator-support.mjs';

const HOST_COUNT = 60;
const PORT = h.BASE_PORT + 1;
/** The default backend of each provider, by its domain. That of `mixed` hosts the pods whose names start with "common". */
const DEFAULT_BACKENDS = process.env.TRIGGER === 'fallback-pod' ? {
  mixed: (host, request, response) => servePod(host.startsWith('common') ? host : 'first-pod', request, response),
} : {
  page: (host, request, response) => response.writeHead(200, { 'content-type': 'text/html' }).end('<h1>Sign up</h1>'),
  pod: (host, request, response) => servePod('first-pod', request, response),
  redirect: (host, request, response) => response.writeHead(302, { location: `https://www.redirect.localhost:${PORT}/sign-up` }).end(),
  mixed: (host, request, response) => host.startsWith('common') ? servePod(host, request, response) : response.writeHead(404).end(),
};

function servePod(host, request, response) {
  if (request.url !== '/document') return response.writeHead(404).end();
  h.sendTurtle(response, `<> <urn:x:value> "${host}" .`, { 'cache-control': 'private' });
}

enterNamespaces();
await h.runScenario(async () => {
  const directory = mkdtempSync(`${tmpdir()}/ltq-certificate-`);
  h.addCleanup(() => rmSync(directory, { recursive: true }));
  const domains = Object.keys(DEFAULT_BACKENDS);
  execFileSync('openssl', ['req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-keyout', `${directory}/key.pem`, '-out', `${directory}/certificate.pem`,
    '-subj', '/CN=pods', '-addext', `subjectAltName=${domains.map(domain => `DNS:*.${domain}.localhost`)}`], { stdio: 'ignore' });
  let misdirectedTokenCount = 0;
  createSecureServer({ key: readFileSync(`${directory}/key.pem`), cert: readFileSync(`${directory}/certificate.pem`) }, (request, response) => {
    const host = request.authority.split(':')[0];
    const routingName = h.IS_CONTROL ? host : request.socket.servername;
    if (/^(own|www)/.test(routingName)) return servePod(routingName, request, response);
    if (host.startsWith('own') && request.headers.authorization) misdirectedTokenCount++;
    DEFAULT_BACKENDS[host.split('.')[1]](host, request, response);
  }).on('sessionError', () => {}).listen({ port: PORT, host: '127.0.0.1', backlog: 4096 });
  const origins = domains.map(domain => `https://*.${domain}.localhost:${PORT}`);
  const { nodes } = await h.startCluster({ origins, nodeCount: 1, javaOptions: '-Dltq.shareConnections=true', hasPodPatterns: false,
    options: ['--pod-ca-file', `${directory}/certificate.pem`, ...origins.flatMap(origin => ['--pod-pattern', origin])] });

  async function readHosts(prefix, domain, path, hostCount = HOST_COUNT) {
    const seeds = g.createRange(hostCount, index => `https://${prefix}-${index}.${domain}.localhost:${PORT}${path}`);
    const result = await h.runQuery(nodes[0], g.createRequest(seeds, { podCredential: { type: 'bearer', token: 'secret', expiresAt: h.MAX_EXPIRY } }));
    await h.sleep(500);
    return result;
  }

  const violations = [];
  // Documents and dead links at the provider's ordinary hosts.
  for (const round of g.createRange(6)) await readHosts(`common${round}`, 'mixed', round < 3 ? '/document' : '/missing');
  for (const domain of domains) {
    for (const round of g.createRange(3)) {
      misdirectedTokenCount = 0;
      const hostCount = domain === 'mixed' ? 5 : HOST_COUNT;
      const { rows, end } = await readHosts(`own${round}`, domain, '/document', hostCount);
      const summary = `${domain}, round ${round}: ${end.status} with ${rows.length} of ${hostCount} rows, ${JSON.stringify(end.counts)}; the default backend got ${misdirectedTokenCount} tokens for other hosts`;
      console.log(summary);
      if (rows.filter(row => row.bindings.v.value.startsWith('own')).length < hostCount || misdirectedTokenCount > 0) violations.push(summary);
    }
  }
  return violations;
});

// docs/operations/pods.md: the hosts of a wildcard pod pattern share connections, and each document is read from its own host. Needs nginx and openssl.
// Trigger: a proxy that routes by the TLS server name leads some hosts to a second nginx, and all others to the first.
// With CONTROL=1, one nginx serves all hosts, and nearly all requests must share connections.
import { execFileSync, spawn } from 'node:child_process';
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { connect, createServer } from 'node:net';
import { tmpdir } from 'node:os';
import * as h from './harness.mjs';

const HOST_COUNT = 200;
const [PROXY_PORT, MAIN_PORT, SECOND_PORT] = [1, 2, 3].map(offset => h.BASE_PORT + offset);
/** What the first nginx answers for a host that it lacks, by the provider's domain. The proxy of `closed` has no default backend. */
const STATUS_BY_DOMAIN = h.IS_CONTROL ? { plain: 404 } : { misdirected: 421, missing: 404, fallback: 200, closed: 200 };
const MAIN_HOSTS = h.IS_CONTROL ? '^(first|second)' : '^first';

function startNginx(directory) {
  const names = Object.keys(STATUS_BY_DOMAIN).map(domain => `DNS:*.${domain}.localhost`).join(',');
  execFileSync('openssl', ['req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-keyout', `${directory}/key.pem`, '-out', `${directory}/certificate.pem`,
    '-subj', '/CN=pods', '-addext', `subjectAltName=${names}`], { stdio: 'ignore' });
  const document = `return 200 '<> <urn:x:host> "$host" .';`;
  const wrongAnswers = Object.entries(STATUS_BY_DOMAIN)
    .map(([domain, status]) => `if ($host ~ [.]${domain}[.]) { return ${status} '<> <urn:x:host> "wrong" .'; }`).join(' ');
  const temporaryPaths = ['client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'].map(name => `${name}_temp_path ${directory}/${name};`).join(' ');
  writeFileSync(`${directory}/nginx.conf`, `daemon off; master_process off; pid ${directory}/pid; events { worker_connections 4096; }
    http { log_format hosts '$host $ssl_server_name $server_port $http_authorization'; access_log ${directory}/access.log hosts; ${temporaryPaths} default_type text/turtle;
      ssl_certificate certificate.pem; ssl_certificate_key key.pem;
      server { listen 127.0.0.1:${MAIN_PORT} ssl http2; if ($host ~ ${MAIN_HOSTS}) { ${document} } ${wrongAnswers} }
      server { listen 127.0.0.1:${SECOND_PORT} ssl http2; ${document} } }`);
  const nginx = spawn('nginx', ['-c', `${directory}/nginx.conf`, '-e', `${directory}/error.log`], { stdio: 'inherit' });
  h.addCleanup(() => nginx.kill('SIGKILL'));
}

/** The server name is the only text in a ClientHello that ends with .localhost. */
function startProxy() {
  createServer(client => client.on('error', () => {}).once('readable', () => {
    const hello = client.read() ?? Buffer.alloc(0);
    const [, group, domain] = /(?:(first|second)[\d-]+)?\.(\w+)\.localhost/.exec(hello.toString('latin1')) ?? [];
    if (!domain || (!group && domain === 'closed')) return client.destroy();
    const upstream = connect(group === 'second' && !h.IS_CONTROL ? SECOND_PORT : MAIN_PORT, '127.0.0.1');
    upstream.on('error', () => client.destroy()).write(hello);
    client.on('close', () => upstream.destroy()).pipe(upstream).pipe(client);
  })).listen({ port: PROXY_PORT, host: '127.0.0.1', backlog: 4096 });
}

await h.runScenario(async () => {
  const directory = mkdtempSync(`${tmpdir()}/ltq-nginx-`);
  h.addCleanup(() => rmSync(directory, { recursive: true, force: true }));
  startNginx(directory);
  startProxy();
  const domains = Object.keys(STATUS_BY_DOMAIN);
  const origins = domains.map(domain => `https://*.${domain}.localhost:${PROXY_PORT}`);
  const { nodes } = await h.startCluster({ origins, nodeCount: 1, javaOptions: '-Dltq.shareConnections=true', hasPodPatterns: false,
    options: ['--pod-ca-file', `${directory}/certificate.pem`, ...origins.flatMap(origin => ['--pod-pattern', origin])] });

  const violations = [];
  for (const domain of domains) {
    for (const [round, group] of ['first', 'first', 'first', 'second', 'second'].entries()) {
      const hosts = Array.from({ length: HOST_COUNT }, (_, index) => `${group}${round}-${index}.${domain}.localhost`);
      const { rows, end } = await h.runQuery(nodes[0],
        { query: 'SELECT ?host { ?document <urn:x:host> ?host }', seeds: hosts.map(host => `https://${host}:${PROXY_PORT}/document`),
          podCredential: round % 2 === 1 ? { type: 'bearer', token: 'secret', expiresAt: h.MAX_EXPIRY } : undefined });
      const readCount = hosts.filter(host => rows.some(row => JSON.stringify(row).includes(`"${host}"`))).length;
      const requests = readFileSync(`${directory}/access.log`, 'utf8').split('\n').map(line => line.split(' ')).filter(([host]) => hosts.includes(host));
      const sharedCount = requests.filter(([host, serverName]) => host !== serverName).length;
      const misdirectedTokenCount = requests.filter(([host, , port, scheme]) => Number(port) === MAIN_PORT && !new RegExp(MAIN_HOSTS).test(host) && scheme === 'Bearer').length;
      const summary = `${domain}, round ${round}: ${end?.status}, ${readCount} of ${HOST_COUNT} hosts read, ${sharedCount} requests over shared connections, ${misdirectedTokenCount} tokens at the wrong nginx`;
      console.log(summary);
      const expectsSharing = STATUS_BY_DOMAIN[domain] !== 200 && (round < 4 || h.IS_CONTROL);
      if (readCount < HOST_COUNT || misdirectedTokenCount > 0 || (round > 1 && expectsSharing !== (sharedCount > 0))) violations.push(summary);
      await h.sleep(1000);
    }
  }
  return violations;
});

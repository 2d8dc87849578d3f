// Code shared by the scripts in which a pod server stalls behind nginx.
import { spawn } from 'node:child_process';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

const STALL_MS = 20_000;

/** Starts nginx at `origin`. `backendOrigins` maps each path prefix to the origin that serves it. */
export function startProxy(origin, backendOrigins) {
  const directory = mkdtempSync(`${tmpdir()}/ltq-nginx-`);
  const temporaryPaths = ['client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'].map(name => `${name}_temp_path ${directory}/${name};`).join(' ');
  const locations = Object.entries(backendOrigins).map(([prefix, backendOrigin]) => `location ${prefix} { proxy_pass ${backendOrigin}; }`).join(' ');
  writeFileSync(`${directory}/nginx.conf`, `daemon off; master_process off; pid ${directory}/pid; events { worker_connections 4096; }
    http { access_log off; ${temporaryPaths} server { listen ${new URL(origin).host}; ${locations} } }`);
  const nginx = spawn('nginx', ['-c', `${directory}/nginx.conf`, '-e', `${directory}/error.log`], { stdio: 'inherit' });
  h.addCleanup(() => { nginx.kill('SIGKILL'); rmSync(directory, { recursive: true, force: true }); });
}

/**
 * Pauses `backend` while `node` reads four documents of each of `podUrls` twice a second, and calls `onStall` in the middle of the pause.
 * Returns a violation if one of the backend's pods then received more than 10 requests in a second.
 */
export async function checkStalledBackend({ node, backend, podUrls, onStall }) {
  let queryCount = 0;
  const runNextQuery = () => h.runQuery(node, g.createRequest(podUrls.flatMap(podUrl => g.createRange(4, index => `${podUrl}${queryCount}-${index}`)), { timeoutMs: 5000 }));
  const first = await runNextQuery();
  if (first.rows.length !== 4 * podUrls.length) throw new Error(`expected ${4 * podUrls.length} rows before the pause, got ${first.text}`);
  const timer = setInterval(() => { queryCount++; runNextQuery(); }, 500);
  await h.sleep(3000);
  await Promise.all([h.pauseMember(backend, STALL_MS), h.sleep(STALL_MS / 2).then(onStall)]);
  await h.sleep(3000);
  clearInterval(timer);
  const peak = Math.max(...podUrls.map(podUrl => h.getPeakRate(backend.arrivals.filter(arrival => arrival.url.startsWith(new URL(podUrl).pathname)))));
  console.log(`peak: ${peak} requests in 1,000 ms`);
  return peak > 10 ? [`a pod received ${peak} requests in 1,000 ms`] : [];
}

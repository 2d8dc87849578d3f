// Promises P132, P74: `--resume ID` reads a query later, and a repeated `--idempotency-key` reads the same query.
// Trigger: `--sign-in` with client credentials, on a cluster without `--issuer`. With CONTROL=1, the cluster has the issuer.
import { writeFileSync } from 'node:fs';
import * as h from './harness.mjs';
import { createTemporaryDirectory } from './clients-support.mjs';
import { createClientCredentials, startProvider } from './clients-provider-support.mjs';

await h.runScenario(async () => {
  await startProvider();
  const cluster = await h.startCluster({ hasIssuer: h.IS_CONTROL });
  const credentialFile = `${createTemporaryDirectory()}/alice.json`;
  writeFileSync(credentialFile, JSON.stringify(createClientCredentials('alice')));
  const options = ['--server', cluster.nodes[0].url, '--credential-file', credentialFile, '--sign-in'];
  async function submitQuery() {
    const result = await h.runCommand(['query', `SELECT * { <${h.getPodOrigin()}/alice/document#it> ?p ?o }`, '--idempotency-key', 'k'.repeat(30), ...options]);
    if (result.exitCode !== 0) throw new Error(`the query failed: ${result.stderr}`);
    return /Query (\S+)/.exec(result.stderr)[1];
  }
  const id = await submitQuery();
  const violations = await submitQuery() === id ? [] : ['the same command with the same --idempotency-key started a second query'];
  const resume = await h.runCommand(['query', '--resume', id, ...options]);
  return resume.exitCode === 0 ? violations : [...violations, `--resume with the same options failed: ${resume.stderr.trim()}`];
});

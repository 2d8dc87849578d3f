// docs/operations/configuration.md: every option can be set on the command line, in the environment or in a file.
// Trigger: LTQ_OPERATOR_TOKEN_FILE is set for both `cluster start` and `cluster status --data-dir`. With CONTROL=1, it is set for neither.
import { writeFileSync } from 'node:fs';
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

await h.runScenario(async () => {
  const tokenFile = `${support.createTemporaryDirectory()}/token`;
  writeFileSync(tokenFile, 'a1b2c3d4'.repeat(8), { mode: 0o600 });
  if (!h.IS_CONTROL) process.env.LTQ_OPERATOR_TOKEN_FILE = tokenFile;
  const { dataDirectory } = await h.startCluster({ nodeCount: 1 });
  const violations = [];
  for (const name of ['status', 'policy']) {
    const { exitCode, stderr } = await h.runCommand(['cluster', name, '--data-dir', dataDirectory]);
    if (exitCode !== 0) violations.push(`cluster ${name} --data-dir exited with ${exitCode}: ${stderr.trim()}`);
  }
  return violations;
});

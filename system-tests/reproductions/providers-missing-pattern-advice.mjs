// docs/operations/pods.md: `ltq cluster status` names a missing pod pattern on any node, until the policy has it.
// Trigger: a query reads 30 pods of a server without a pod pattern. With CONTROL=1, the pattern is declared.
import { writeFileSync } from 'node:fs';
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  await h.startServer(origin, (request, response) => h.sendTurtle(response, '<#it> <urn:x:value> 1 .',
    { link: `<${origin}/${request.url.split('/')[1]}/.well-known/solid>; rel="http://www.w3.org/ns/solid/terms#storageDescription"` }));
  const { nodes, dataDirectory } = await h.startCluster({ nodeCount: 2, heap: '512m', hasPodPatterns: h.IS_CONTROL });
  await h.runQuery(nodes[0], g.createRequest(g.createRange(30, index => `${origin}/user${index}/profile`), { timeoutMs: 20_000 }));
  await h.sleep(2000);
  const runClusterCommand = async (node, ...words) => (await h.runCommand(['cluster', ...words, '--server', node.url, '--data-dir', dataDirectory])).stdout;
  const line = `pod-pattern = ${origin}/*/\n`;
  const violations = [];
  for (const node of nodes) {
    const status = await runClusterCommand(node, 'status');
    console.log(status);
    if (status.includes(line) === h.IS_CONTROL) violations.push(`the status of ${node.id} ${h.IS_CONTROL ? 'has' : 'lacks'} the line ${line}`);
  }
  const update = JSON.parse(await runClusterCommand(nodes[0], 'policy'));
  update.policy.podPatterns = [`${origin}/*/`];
  writeFileSync(`${dataDirectory}/policy.json`, JSON.stringify(update));
  await runClusterCommand(nodes[0], 'policy', '--apply', `${dataDirectory}/policy.json`);
  await h.waitUntil(async () => /^NODE(?![^]*pod-pattern)/.test(await runClusterCommand(nodes[0], 'status')), 30_000, 'a status without the advice');
  return violations;
});

// The redirect target of a `changed` URL is read past every cache.
// Trigger: a direct link reaches the target before the redirect is known. With CONTROL=1, `changed` also lists the target.
import * as h from './harness.mjs';

const CACHEABLE = { 'cache-control': 'public, max-age=3600' };
const CASES = [
  { name: 'sibling-links', listTriples: '<list> <urn:x:item> <alias>, <target> .', targetTriples: '' },
  { name: 'alias-linked-from-target', listTriples: '<list> <urn:x:item> <target> .', targetTriples: '<target> <urn:x:item> <alias> .' },
  { name: 'redirect-added-after-previous', listTriples: '<list> <urn:x:item> <alias>, <target> .', targetTriples: '', usesPrevious: true },
  { name: 'slow-redirect', listTriples: '<list> <urn:x:item> <alias>, <target> .', targetTriples: '', delayMs: 1500 },
];

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  let version;
  let aliasRequestCount;
  await h.startServer(origin, (request, response) => {
    const [, caseName, documentName] = request.url.split('/');
    const testCase = CASES.find(({ name }) => name === caseName);
    if (!testCase) return response.writeHead(404).end();
    if (documentName === 'list') return h.sendTurtle(response, testCase.listTriples);
    if (documentName === 'target') return h.sendTurtle(response, `<target> <urn:x:version> ${version} . ${testCase.targetTriples}`, CACHEABLE);
    const isRedirect = documentName === 'alias' && !(testCase.usesPrevious && version === 1);
    if (!isRedirect) return response.writeHead(404).end();
    aliasRequestCount++;
    return setTimeout(() => response.writeHead(302, { location: `/${caseName}/target` }).end(), testCase.delayMs ?? 0);
  });
  const [node] = (await h.startCluster({ nodeCount: 1 })).nodes;
  const violations = [];
  for (const { name, usesPrevious } of CASES) {
    const base = `${origin}/${name}/`;
    const query = `SELECT ?version { <${base}list> <urn:x:item>+ ?item . ?item <urn:x:version> ?version }`;
    version = 1;
    const first = await h.runQuery(node, { query, retainDocuments: true });
    version = 2;
    aliasRequestCount = 0;
    const { rows, end } = await h.runQuery(node, {
      query,
      changed: h.IS_CONTROL ? [`${base}alias`, `${base}target`] : [`${base}alias`],
      ...(usesPrevious && { previous: first.id, reuseSeconds: 600 }),
    });
    if (end?.status !== 'complete' || rows.length !== 1) throw new Error(`${name}: status ${end?.status} with ${rows.length} rows, expected complete with 1`);
    const actualVersion = Number(rows[0].bindings.version.value);
    if (actualVersion !== version) violations.push(`${name}: version ${actualVersion}, expected ${version}`);
    if (aliasRequestCount !== 1) violations.push(`${name}: ${aliasRequestCount} requests for the changed URL, expected 1`);
  }
  return violations;
});

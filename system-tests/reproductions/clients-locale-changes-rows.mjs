// Promises B1, P40, P154: a query's rows equal the query over the documents read, wherever the engine runs.
// Trigger: the process has a Turkish or a Persian locale. With CONTROL=1, it has a German one. Needs `localedef` and the locale sources.
import { execFileSync } from 'node:child_process';
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

const CASES = [
  { locale: 'tr_TR', filter: 'CONTAINS(LCASE(?text), "innsbruck")' },
  { locale: 'fa_IR', filter: 'xsd:date(?created) = "2027-01-08"^^xsd:date' },
];

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  await h.startServer(origin, (request, response) => h.sendTurtle(response,
    '<#it> <urn:x:text> "Hello from Innsbruck" ; <urn:x:created> "2027-01-08T10:00:00"^^<http://www.w3.org/2001/XMLSchema#dateTime> .'));
  const localeDirectory = support.createTemporaryDirectory();
  const createQuery = filter => `PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
    SELECT ?text { <${origin}/alice/post#it> <urn:x:text> ?text ; <urn:x:created> ?created FILTER(${filter}) }`;
  function createEnvironment(locale) {
    const name = h.IS_CONTROL ? 'de_DE' : locale;
    execFileSync('localedef', ['--inputfile', name, '--charmap', 'UTF-8', `${localeDirectory}/${name}.UTF-8`]);
    return { LOCPATH: localeDirectory, LC_ALL: `${name}.UTF-8` };
  }
  const violations = [];
  for (const { locale, filter } of CASES) {
    const { exitCode, stdout, stderr } = await h.runCommand(['query', createQuery(filter), '--allow-origin', origin, '--allowed-origins-only'], { env: createEnvironment(locale) });
    if (exitCode !== 0) throw new Error(`ltq query exited with ${exitCode}: ${stderr}`);
    const rowCount = JSON.parse(stdout).results.bindings.length;
    if (rowCount !== 1) violations.push(`ltq query under ${locale}: ${filter} gave ${rowCount} rows, labelled complete, expected 1`);
  }

  Object.assign(process.env, createEnvironment(CASES[0].locale));
  const [node] = (await h.startCluster()).nodes;
  const { end } = await h.runQuery(node, { query: createQuery(CASES[0].filter) });
  if (end?.status !== 'complete') throw new Error(`expected a complete answer, got ${JSON.stringify(end)}`);
  if (end.rowCount !== 1) violations.push(`a cluster under ${CASES[0].locale}: ${CASES[0].filter} gave ${end.rowCount} rows, labelled complete, expected 1`);
  return violations;
});

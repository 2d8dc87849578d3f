// Promises P74, P78: the same user, Idempotency-Key and body get the same query after a crash.
// Trigger: the nodes have a Persian locale, and all are killed and restarted with intact disks. With CONTROL=1, the locale is German.
// Needs `localedef` and the locale sources.
import { execFileSync } from 'node:child_process';
import { randomUUID } from 'node:crypto';
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  await h.startServer(origin, (request, response) => h.sendTurtle(response, '<#it> <urn:x:value> 1 .'));
  const locale = h.IS_CONTROL ? 'de_DE' : 'fa_IR';
  const localeDirectory = support.createTemporaryDirectory();
  execFileSync('localedef', ['--inputfile', locale, '--charmap', 'UTF-8', `${localeDirectory}/${locale}.UTF-8`]);
  Object.assign(process.env, { LOCPATH: localeDirectory, LC_ALL: `${locale}.UTF-8` });
  const { nodes } = await h.startCluster();
  const headers = { 'idempotency-key': randomUUID() };
  const submitQuery = () => h.waitUntil(async () =>
    (await h.runQuery(nodes[0], { query: `SELECT * { <${origin}/alice/data#it> <urn:x:value> ?value }` }, { headers })).id, 120_000, 'an accepted query');
  const firstId = await submitQuery();
  await h.sleep(3000);
  await Promise.all(nodes.map(node => h.killMember(node)));
  nodes.forEach(node => h.restartMember(node));
  await Promise.all(nodes.map(node => h.waitUntilReady(node)));
  await h.waitUntil(async () => (await h.callApi(`${nodes[0].url}/v1/queries/${firstId}`)).status === 200, 60_000, 'the first query to be readable');
  const secondId = await submitQuery();
  return secondId === firstId ? [] : [`under ${locale}, the repeated key started the query ${secondId}, although ${firstId} is still readable`];
});

// Promises B3, P69, P181, P2. Trigger: the upgrade from 6a36ad67 or f72c94a (OLD_CHECKOUT), with unfinished queries.
// The control runs the same stop and start with this release on both sides.
import * as h from './harness.mjs';
import { createDeployment, getOriginOptions, retryUnavailable } from './operator-support.mjs';

const PREFIXES = 'PREFIX : <urn:x:> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> ';
const DOCUMENTS = {
  '/me/card': '<#me> :follows </bob/card#me>, </carol/card#me>, </slow/card#me> .',
  '/bob/card': '<#me> :name "Bob" ; :born "1990-03-04T05:06:07Z"^^xsd:dateTime .',
  '/carol/card': '<#me> :name "Carol" ; :born "1991-07-08T05:06:07Z"^^xsd:dateTime .',
  '/slow/card': '<#me> :name "Sue" ; :born "1992-05-06T05:06:07Z"^^xsd:dateTime .',
};

await h.runScenario(async () => {
  const checkout = h.IS_CONTROL ? '.' : process.env.OLD_CHECKOUT;
  if (!checkout) throw new Error('OLD_CHECKOUT is not set');
  const origin = h.getPodOrigin();
  let isDelaying = true;
  await h.startServer(origin, async (request, response) => {
    while (isDelaying && request.url.startsWith('/slow/')) await h.sleep(100);
    h.sendTurtle(response, PREFIXES + DOCUMENTS[request.url]);
  });
  const deployment = createDeployment({ nodeOptions: [...getOriginOptions(), '--drain-timeout', '1s'] });
  const coordinators = await deployment.startCoordinators({ checkout });
  let nodes = await deployment.startNodes(3, { checkout });
  const follows = `<${origin}/me/card#me> :follows ?friend`;
  const queries = [
    `SELECT ?name { ${follows} . ?friend :name ?name ; :born ?born } ORDER BY MONTH(?born)`,
    `SELECT ?name { ${follows} . ?friend :name ?name ; :born ?born } ORDER BY DESC(NOW() - ?born)`,
    // Only the earlier releases' rule follows ?friend into the subquery.
    `SELECT ?name { ${follows} { SELECT ?name { ?friend :name ?name } } }`,
  ];
  const streams = queries.map(query => h.runQuery(nodes[0], { query: PREFIXES + query, timeoutMs: 120_000, fetchTimeoutMs: 100_000 }));
  await h.sleep(6000);
  for (const group of [nodes, coordinators]) await Promise.all(group.map(member => h.killMember(member, 'SIGTERM')));
  const earlierResults = await Promise.all(streams);
  if (earlierResults.slice(0, 2).some(result => result.rows.length !== 2 || result.end)) throw new Error('expected unfinished queries with two rows');
  isDelaying = false;

  await deployment.startCoordinators();
  nodes = await deployment.startNodes(3);
  const violations = [];
  for (const [index, { id }] of earlierResults.entries()) {
    const result = await retryUnavailable(() => h.resumeQuery(nodes[1], id, 0), 20_000);
    if (!result.end) {
      violations.push(`${queries[index].split('} ').pop()}: the sent rows and their order are correct, but the resume ends with ${result.failure?.code}: ${result.failure?.detail}`);
      continue;
    }
    const entries = (await h.getManifest(nodes[1], id)).documents.filter(entry => !entry.discoveredFrom && entry.url !== `${origin}/me/card`);
    if (entries.length > 0) violations.push(`entries that are no seeds lack discoveredFrom: ${entries.map(entry => entry.url)}`);
  }
  return violations;
});

// A regression from 6a36ad67. Under the rule solid, `required` fails a query because of a preferences file that no repetition could read.
// Trigger: the query has a bearer token, and the pod's origin is no --bearer-origin. With CONTROL=1, the query is anonymous.
import * as h from './harness.mjs';
import { PREFIXES, selectRows } from './answers-support.mjs';

await h.runScenario(async () => {
  const foreignOrigin = h.getPodOrigin(2);
  const issuer = await h.startIssuer();
  const documents = {
    '/alice/card': '<#me> <http://www.w3.org/ns/pim/space#preferencesFile> <preferences> ; :blockList <blocked> ; :name "Alice" .',
    '/alice/blocked': '<> :blocks </mallory/card#me> .',
  };
  await h.startServer(foreignOrigin, (request, response) =>
    documents[request.url] ? h.sendTurtle(response, PREFIXES + documents[request.url]) : response.writeHead(401).end());
  const [node] = (await h.startCluster({ nodeCount: 1, options: ['--allow-origin', foreignOrigin] })).nodes;
  const podCredential = h.IS_CONTROL ? undefined : { type: 'bearer', token: issuer.mintToken(`${h.getPodOrigin()}/bob/card#me`) };
  const result = await selectRows(node, `SELECT ?name { <${foreignOrigin}/alice/card#me> :name ?name }`,
    { reachability: { rule: 'solid' }, required: ':blockList', podCredential });
  return result.end && result.values.join() === 'Alice' ? [] : [`expected the row Alice, got ${result.failure?.code}: ${result.failure?.detail}`];
});

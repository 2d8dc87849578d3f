// Promises P19, P20, P24 and the API's specification: `required` "looks wherever the query's rule does".
// Trigger: a profile links its moved extended profile by the old URL, which redirects, and by the new one, which is outside `within`.
// The block list that it links answers 500. With CONTROL=1, the profile has only the old URL.
import * as h from './harness.mjs';
import { ORIGIN, PREFIXES, compareRows, requireComplete, selectRows } from './answers-support.mjs';

await h.runScenario(async () => {
  const documents = {
    '/alice/card': `<#me> rdfs:seeAlso <extended>${h.IS_CONTROL ? '' : ', </moved/extended>'} ; :follows </bob/card#me>, </mallory/card#me> .`,
    '/moved/extended': '</alice/card#me> :blockList </alice/blocked> .',
    '/alice/blocked': '<> :blocks </mallory/card#me> .',
    '/bob/card': '<#me> :name "Bob" .',
    '/mallory/card': '<#me> :name "Mallory" .',
  };
  await h.startServer(ORIGIN, (request, response) => {
    if (request.url === '/alice/extended') response.writeHead(301, { location: '/moved/extended' }).end();
    else if (documents[request.url]) h.sendTurtle(response, PREFIXES + documents[request.url], { 'cache-control': 'no-store' });
    else response.writeHead(500).end();
  });
  const [node] = (await h.startCluster({ nodeCount: 1 })).nodes;
  const runFeed = () => selectRows(node, `SELECT ?name { </alice/card#me> :follows ?friend . ?friend :name ?name
    FILTER NOT EXISTS { </alice/card#me> :blockList ?list . ?list :blocks ?friend } }`,
  { reachability: { rule: 'query', within: ['alice', 'bob', 'mallory'].map(name => `${ORIGIN}/${name}/`) }, required: ':blockList' });
  const first = await runFeed();
  if (first.failure?.code === 'required_document_unavailable') return [];
  if (compareRows('with a working list', requireComplete(first).values, ['Bob']).length > 0) throw new Error('the rule does not read the block list');
  delete documents['/alice/blocked'];
  const result = await runFeed();
  return result.failure?.code === 'required_document_unavailable' && result.rows.length === 0
    ? [] : [`expected required_document_unavailable, got ${result.end?.status} with the rows ${result.values} and the hints ${result.end?.hints}`];
});

// Promises P19, P20 and the API's specification: `required` "looks wherever the query's rule does".
// Trigger: under the rule solid, the link to the block list is in the pim:preferencesFile, and the list answers 500.
// With CONTROL=1, the profile links the same document by rdfs:seeAlso.
import * as h from './harness.mjs';
import { compareRows, requireComplete, selectRows, startWorld } from './answers-support.mjs';

await h.runScenario(async () => {
  const documents = {
    '/alice/card': `<#me> ${h.IS_CONTROL ? 'rdfs:seeAlso' : '<http://www.w3.org/ns/pim/space#preferencesFile>'} <preferences> ; :follows </bob/card#me>, </mallory/card#me> .`,
    '/alice/preferences': '<card#me> :blockList <blocked> .',
    '/alice/blocked': '<> :blocks </mallory/card#me> .',
    '/bob/card': '<#me> :name "Bob" .',
    '/mallory/card': '<#me> :name "Mallory" .',
  };
  const node = await startWorld(documents);
  const runFeed = () => selectRows(node, `SELECT ?name { </alice/card#me> :follows ?friend . ?friend :name ?name
    FILTER NOT EXISTS { </alice/card#me> :blockList ?list . ?list :blocks ?friend } }`, { reachability: { rule: 'solid' }, required: ':blockList' });
  if (compareRows('with a working list', requireComplete(await runFeed()).values, ['Bob']).length > 0) throw new Error('the rule does not read the block list');
  documents['/alice/blocked'] = 500;
  const result = await runFeed();
  return result.failure?.code === 'required_document_unavailable' && result.rows.length === 0
    ? [] : [`expected required_document_unavailable, got ${result.end?.status} with the rows ${result.values}`];
});

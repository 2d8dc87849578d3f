// An answer has all expected rows, or a hint that says why not.
// Trigger: three pages each list members of one collection. With CONTROL=1, the rule is `match`, which follows them all.
import * as h from './harness.mjs';

const PAGE_COUNT = 3;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  await h.startServer(origin, (request, response) => {
    const [, kind, index] = /(page|member)(\d+)/.exec(request.url);
    if (kind === 'member') return h.sendTurtle(response, `<> <urn:x:name> "${index}" .`);
    const nextLink = Number(index) + 1 < PAGE_COUNT ? `<> <urn:x:next> <page${Number(index) + 1}> .` : '';
    return h.sendTurtle(response, `<page0#all> <urn:x:member> <member${index}0>, <member${index}1>, <member${index}2> . <> <urn:x:size> 3 . ${nextLink}`);
  });
  const [node] = (await h.startCluster({ nodeCount: 1 })).nodes;
  const { rows, end } = await h.runQuery(node, {
    query: `SELECT DISTINCT ?name { <${origin}/a/page0> <urn:x:next>*/<urn:x:size> [] . <${origin}/a/page0#all> <urn:x:member> ?member . ?member <urn:x:name> ?name }`,
    reachability: { rule: h.IS_CONTROL ? 'match' : 'query' },
  });
  console.log(`${rows.length} rows, hints ${JSON.stringify(end.hints)}`);
  return rows.length === 3 * PAGE_COUNT || end.hints?.length > 0 ? [] : [`${end.status} with ${rows.length} of ${3 * PAGE_COUNT} rows and no hint`];
});

// A rule that follows a container's members reads all of them.
// Trigger: the container has three pages, joined by Link: rel="next". With CONTROL=1, it has one.
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

const MEMBER_COUNT = 12;
const PAGE_SIZE = h.IS_CONTROL ? MEMBER_COUNT : 4;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  await h.startServer(origin, (request, response) => {
    const url = new URL(request.url, origin);
    if (url.pathname !== '/alice/') return h.sendTurtle(response, '<> <urn:x:value> 1 .');
    const start = Number(url.searchParams.get('start'));
    const members = g.createRange(PAGE_SIZE, index => `<${start + index}>`).join(', ');
    return h.sendTurtle(response, `</alice/> <http://www.w3.org/ns/ldp#contains> ${members} .`,
      start + PAGE_SIZE < MEMBER_COUNT ? { link: `</alice/?start=${start + PAGE_SIZE}>; rel="next"` } : {});
  });
  const [node] = (await h.startCluster({ nodeCount: 1 })).nodes;
  const { rows, end } = await h.runQuery(node, { query: `SELECT * { <${origin}/alice/> <http://www.w3.org/ns/ldp#contains> ?member . ?member <urn:x:value> ?value }` });
  return rows.length === MEMBER_COUNT ? [] : [`${end.status} with ${rows.length} of ${MEMBER_COUNT} rows`];
});

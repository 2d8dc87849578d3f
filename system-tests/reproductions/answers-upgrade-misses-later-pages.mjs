// Promise 2: an answer is complete only if its rule is exhausted.
// Trigger: release 0.3.0 (OLD_CHECKOUT) logs the first page of a container without its link to the next, and this release resumes the query.
// The control runs the same stop and start with this release on both sides.
import * as h from './harness.mjs';
import { startQuery } from './faults-support.mjs';
import { createDeployment, getOriginOptions, retryUnavailable } from './operator-support.mjs';

const CONTAINS = '<http://www.w3.org/ns/ldp#contains>';
const MEMBER_COUNT = 3;

await h.runScenario(async () => {
  const checkout = h.IS_CONTROL ? '.' : process.env.OLD_CHECKOUT;
  if (!checkout) throw new Error('OLD_CHECKOUT is not set');
  const origin = h.getPodOrigin();
  let isDelaying = true;
  await h.startServer(origin, async (request, response) => {
    if (request.url === '/alice/') return h.sendTurtle(response, `</alice/> ${CONTAINS} <first>, <slow> .`, { link: '</alice/?page=2>; rel="next"' });
    if (request.url === '/alice/?page=2') return h.sendTurtle(response, `</alice/> ${CONTAINS} <last> .`);
    while (isDelaying && request.url === '/alice/slow') await h.sleep(100);
    return h.sendTurtle(response, '<> <urn:x:value> 1 .');
  });
  const deployment = createDeployment({ nodeOptions: [...getOriginOptions(), '--drain-timeout', '1s'] });
  const coordinators = await deployment.startCoordinators({ checkout });
  let nodes = await deployment.startNodes(2, { checkout, warmUp: '0s' });
  const { id, events } = await startQuery(nodes[0], {
    query: `SELECT * { <${origin}/alice/> ${CONTAINS} ?member . ?member <urn:x:value> ?value }`, timeoutMs: 120_000, fetchTimeoutMs: 100_000 });
  await h.waitUntil(() => events.some(event => event.type === 'row'), 30_000, 'the first row');
  for (const group of [nodes, coordinators]) await Promise.all(group.map(member => h.killMember(member, 'SIGTERM')));
  isDelaying = false;

  await deployment.startCoordinators();
  nodes = await deployment.startNodes(2);
  const { rows, end, text } = await retryUnavailable(() => h.resumeQuery(nodes[1], id, 0), 60_000);
  if (!end) return [`the resume has no end event: ${text}`];
  const summary = `${end.status} with ${rows.length} of ${MEMBER_COUNT} rows`;
  console.log(summary, end.hints ?? '');
  return (end.status === 'complete') === (rows.length === MEMBER_COUNT) ? [] : [summary];
});

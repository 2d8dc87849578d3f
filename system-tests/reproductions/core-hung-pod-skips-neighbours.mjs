// Promises P9, B10. Trigger: at a Solid server without a pod pattern, one pod does not answer another user's query.
// Meanwhile Alice's query follows links to working pods on that server. With CONTROL=1, that pod answers.
import * as h from './harness.mjs';
import * as load from './load-support.mjs';

const FRIEND_COUNT = 8;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  const server = await h.startServer(origin, (request, response) => {
    const [, podName, round] = request.url.split('/');
    if (podName.startsWith('hung') && !h.IS_CONTROL) return;
    const link = `<${origin}/${podName}/.well-known/solid>; rel="http://www.w3.org/ns/solid/terms#storageDescription"`;
    const follows = load.createRange(FRIEND_COUNT).map(index => `<#me> <urn:x:follows> </friend${round}-${index}/profile#me> .`).join('\n');
    setTimeout(() => h.sendTurtle(response, podName === 'alice' ? follows : '<#me> <urn:x:name> "name" .', { link }), podName === 'alice' ? 400 : 50);
  });
  const { nodes } = await h.startCluster({ hasIssuer: true, hasPodPatterns: false });
  const runQueryAs = (userName, body) => h.runQuery(nodes[0], body, { token: issuer.mintToken(`${origin}/${userName}/profile#me`) });
  const readFriends = round => runQueryAs('alice', { query: `SELECT ?name { <${origin}/alice/${round}#me> <urn:x:follows> ?friend . ?friend <urn:x:name> ?name }` });
  const first = await readFriends('first');
  if (first.rows.length !== FRIEND_COUNT) throw new Error(`expected ${FRIEND_COUNT} rows, got ${first.text}`);
  const violations = [];
  for (const round of load.createRange(3)) {
    await h.sleep(4000);
    const aliceQuery = readFriends(round);
    await h.sleep(150);
    const otherQuery = runQueryAs('bob', { ...load.createSmallQuery(), seeds: load.createRange(10).map(post => `${origin}/hung${round}/post${post}`) });
    const result = await aliceQuery;
    await otherQuery;
    if (!result.end) throw new Error(`expected an end event, got ${result.text}`);
    const requestCount = server.arrivals.filter(arrival => arrival.url.startsWith(`/friend${round}-`)).length;
    const summary = `${result.rows.length} of ${FRIEND_COUNT} rows after ${load.formatSeconds(result.durationMs)}, ${JSON.stringify(result.end.reasons)}; the friends' pods got ${requestCount} requests`;
    console.log(summary);
    if (result.end.reasons.pod_unavailable) violations.push(summary);
  }
  return violations;
});

// Without sign-in, the podCredential with which a query was accepted must open it and its idempotency key.
// Trigger: the bearer token is renewed while the client cannot reach any node. With CONTROL=1, it is renewed before the first attempt.
import { randomUUID } from 'node:crypto';
import * as h from './harness.mjs';
import { importWorkspace, startTcpBalancer } from './clients-support.mjs';

await h.runScenario(async () => {
  const { LtqClient } = await importWorkspace('typescript');
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  const createCredential = () => ({ type: 'bearer', token: issuer.mintToken(`${origin}/alice/card#me`) });
  const renewed = createCredential();
  await h.startServer(origin, (request, response) => request.headers.authorization === `Bearer ${renewed.token}`
    ? h.sendTurtle(response, '<> <urn:x:value> "private" .', { 'cache-control': 'private' }) : response.writeHead(401).end());
  const { nodes } = await h.startCluster({ nodeCount: 1 });
  const balancer = await startTcpBalancer(h.BASE_PORT + 2, nodes);
  let credential = h.IS_CONTROL ? renewed : createCredential();
  const createClient = () => new LtqClient({ servers: [balancer.url], getPodCredential: () => credential });
  const request = { query: `SELECT ?value { <${origin}/alice/notes> <urn:x:value> ?value }` };
  const idempotencyKey = randomUUID();
  async function readStream(stream) {
    const events = [];
    for await (const event of stream) events.push(event);
    return { id: events[0].id, rowCount: events.filter(event => event.type === 'row').length };
  }

  balancer.isRefusing = true;
  setTimeout(() => { credential = renewed; }, 500);
  setTimeout(() => { balancer.isRefusing = false; }, 2000);
  const { id, rowCount } = await readStream(createClient().streamQuery(request, { idempotencyKey }));
  if (rowCount !== 1) throw new Error('the query did not read the pod with the renewed token');

  const violations = [];
  await readStream(createClient().resumeQuery(id)).catch(error => violations.push(`a resume with the query's podCredential failed: ${error.code}`));
  const repetition = await readStream(createClient().streamQuery(request, { idempotencyKey }));
  if (repetition.id !== id) violations.push('the same key, body and podCredential started a second query');
  return violations;
});

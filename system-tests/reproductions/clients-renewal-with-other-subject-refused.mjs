// Promises B3, P69 and the API's specification: "The user is `iss` with `webid`, else with `sub`".
// Trigger: on a cluster without an issuer, Alice's renewed token has her issuer and WebID but another `sub`, and her node crashes.
// With CONTROL=1, `sub` stays the same.
import * as h from './harness.mjs';

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  await h.startServer(origin, (request, response) => h.sendTurtle(response, `<#it> <urn:x:value> "${request.url}" .`, { 'cache-control': 'private' }));
  const { nodes } = await h.startCluster();
  const createCredential = (sub, jti) => ({ type: 'bearer', token: issuer.mintToken(`${origin}/alice/card#me`, { sub, jti }) });
  const podCredential = createCredential('client-1', 'first');
  const seeds = Array.from({ length: 40 }, (_, index) => `${origin}/alice/${index}`);
  const first = await h.runQuery(nodes[0], { query: 'SELECT ?value { ?it <urn:x:value> ?value }', seeds, reachability: { rule: 'none' }, timeoutMs: 60_000, podCredential },
    { onEvent: event => { if (event.type === 'row' && event.offset === 0) h.killMember(nodes[0]); } });
  if (!first.id || first.end) throw new Error(`expected a cut stream, got ${first.text.slice(-200)}`);
  const resume = await h.waitUntil(async () => {
    const attempt = await h.resumeQuery(nodes[1], first.id, first.rows.length,
      { body: { podCredential: createCredential(h.IS_CONTROL ? 'client-1' : 'client-2', 'second') }, headers: { 'ltq-pod-credential': JSON.stringify(podCredential) } });
    return attempt.status !== 503 && attempt;
  }, 60_000, 'the resume');
  return first.rows.length + resume.rows.length === seeds.length ? [] : [`the resume of the same user got ${resume.status} ${resume.text.slice(-200)}`];
});

// With --issuer '*', a valid user signs in whatever tokens others send.
// Trigger: 600 tokens name issuers that never answer. With CONTROL=1, there are 6.
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

await h.runScenario(async () => {
  const [origin, silentOrigin] = [h.getPodOrigin(1), h.getPodOrigin(2)];
  const issuer = await h.startIssuer();
  await h.startServer(origin, (request, response) => h.sendTurtle(response, `<#me> <http://www.w3.org/ns/solid/terms#oidcIssuer> <${h.ISSUER}> ; <urn:x:value> 1 .`));
  const silentServer = await h.startServer(silentOrigin, () => {});
  const [node] = (await h.startCluster({ origins: [origin, silentOrigin], nodeCount: 1,
    options: ['--issuer', '*', '--audience', 'solid', '--allow-origin', h.ISSUER] })).nodes;
  const webId = `${origin}/alice/card#me`;
  const submitQuery = token => h.runQuery(node, g.createRequest([webId]), { token });

  const key = g.generateKey();
  const strangerCount = h.IS_CONTROL ? 6 : 600;
  const strangers = g.createRange(strangerCount, index => submitQuery(g.mintToken(key, `${silentOrigin}/issuer${index}`, webId)));
  await h.waitUntil(() => silentServer.arrivals.length >= Math.min(strangerCount, 100), 4000, 'the lookups of the strangers');
  await h.sleep(1000);
  const result = await submitQuery(issuer.mintToken(webId));
  await Promise.all(strangers);
  return result.rows.length === 1 ? [] : [`the valid user got ${result.status}: ${result.json?.detail}`];
});

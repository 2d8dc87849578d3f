// Promises P69, P73: any node serves a query. Trigger: the query's node loses its route to the issuer, which then rotates its key.
// The issuer is no allowed origin, so each node downloads its keys directly. With CONTROL=1, the route stays. Needs root and nft.
import { execFileSync } from 'node:child_process';
import * as h from './harness.mjs';
import { createFirewall, enterNetworkNamespace, retryWhileUnavailable } from './faults-support.mjs';
import { createRequest, generateKey } from './guards-support.mjs';
import { startProvider } from './clients-provider-support.mjs';

enterNetworkNamespace();
await h.runScenario(async () => {
  const provider = await startProvider();
  const cluster = await h.startCluster({ options: ['--issuer', h.ISSUER] });
  await createFirewall(cluster);
  const request = createRequest([`${h.getPodOrigin()}/alice/document`]);
  const query = await h.runQuery(cluster.nodes[0], request, { token: provider.mintToken('alice') });
  const status = await h.callApi(`${cluster.nodes[0].url}/v1/queries/${query.id}`, { token: provider.mintToken('alice') });
  if (status.json?.node !== cluster.nodes[0].id) throw new Error(`expected the query on the first node, got ${status.text}`);
  if (!h.IS_CONTROL) execFileSync('nft', ['add', 'rule', 'inet', 'faults', 'cut', `meta l4proto tcp ct mark 7000 ct original proto-dst ${h.BASE_PORT} drop`]);
  provider.keys.push(generateKey());
  const token = provider.mintToken('alice');
  if ((await h.runQuery(cluster.nodes[1], request, { token })).status !== 201) throw new Error('a healthy node refused the new token');
  const responses = await Promise.all(cluster.nodes.slice(1).map(node => retryWhileUnavailable(() => h.resumeQuery(node, query.id, 0, { token }), 40_000)));
  return responses.some(response => response.status === 200) ? [] : [`both healthy nodes refused the resume for 40 s: ${responses[0].text}`];
});

// Promises P69, P89: a valid token is accepted, and a query can be read, while one node has a fault.
// Trigger: one of three nodes loses its route to the listed issuer, which then rotates its key. With CONTROL=1, it only rotates the key.
// Needs root and nft. Each node loses its route in turn, because the script does not know which one owns the issuer's origin.
import { execFileSync } from 'node:child_process';
import * as h from './harness.mjs';
import { createFirewall, enterNetworkNamespace } from './faults-support.mjs';
import { createRange, createRequest, generateKey } from './guards-support.mjs';
import { startProvider } from './clients-provider-support.mjs';

const OUTAGE_MS = Number(process.env.OUTAGE_MS ?? 45_000);

enterNetworkNamespace();
await h.runScenario(async () => {
  const provider = await startProvider();
  const cluster = await h.startCluster({ hasIssuer: true });
  await createFirewall(cluster);
  const earlierToken = provider.mintToken('bob');
  // Users whose tokens predate the rotation keep all nodes fetching from pods.
  let isLoadRunning = true;
  h.addCleanup(() => { isLoadRunning = false; });
  (async () => {
    for (let index = 0; isLoadRunning; index++, await h.sleep(300)) {
      h.runQuery(cluster.nodes[index % 3], createRequest(createRange(20, pod => `${h.getPodOrigin()}/pod${pod}/document`)), { token: earlierToken });
    }
  })();
  for (const [index, cutNode] of cluster.nodes.entries()) {
    const otherNodes = cluster.nodes.filter(node => node !== cutNode);
    const query = await h.runQuery(otherNodes[0], createRequest([`${h.getPodOrigin()}/alice/document`]), { token: provider.mintToken('alice') });
    if (query.rows.length !== 1) throw new Error(`the query before the fault failed: ${query.text}`);
    if (!h.IS_CONTROL) execFileSync('nft', ['add', 'rule', 'inet', 'faults', 'cut', `meta l4proto tcp ct mark ${7000 + index} ct original proto-dst ${h.BASE_PORT} drop`]);
    provider.keys.push(generateKey());
    const token = provider.mintToken('alice');
    const startMs = Date.now();
    let responses;
    do {
      responses = await Promise.all(otherNodes.map(node => h.resumeQuery(node, query.id, 0, { token })));
    } while (!responses.some(response => response.status === 200) && Date.now() - startMs < OUTAGE_MS && await h.sleep(1000, true));
    console.log(`${cutNode.id}: after ${Date.now() - startMs} ms, the other nodes answer ${responses.map(response => response.status)}`);
    if (!responses.some(response => response.status === 200)) {
      return [`while only ${cutNode.id} had no route to the issuer, both other nodes refused a valid token for ${Date.now() - startMs} ms: ${responses[0].text}`];
    }
    execFileSync('nft', ['flush', 'chain', 'inet', 'faults', 'cut']);
    await h.sleep(2000);
  }
  return [];
});

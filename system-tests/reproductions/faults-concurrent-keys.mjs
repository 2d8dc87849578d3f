// Promise 3: an Idempotency-Key starts one query.
// Trigger: each key is sent to all nodes at once, and again later, while one node at a time is killed, paused or restarted.
import { randomInt, randomUUID } from 'node:crypto';
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

const FAULT_COUNT = Number(process.env.FAULT_COUNT ?? 10);
const KEY_INTERVAL_MS = 100;

await h.runScenario(async () => {
  await h.startServer(h.getPodOrigin(), (request, response) => h.sendTurtle(response, '<> <urn:x:value> 1 .'));
  const { nodes } = await h.startCluster({ nodeCount: 4, heap: '768m' });
  const idsByKey = new Map();
  const countsByStatus = {};

  async function submitQuery(node, key) {
    const headers = { 'idempotency-key': key, ...(randomInt(2) === 0 && { 'ltq-first-attempt': 'true' }) };
    const { id, status } = await h.runQuery(node, g.createRequest([`${h.getPodOrigin()}/${key}/document`]), { headers, timeoutMs: 15_000 });
    countsByStatus[status] = (countsByStatus[status] ?? 0) + 1;
    if (id) idsByKey.set(key, (idsByKey.get(key) ?? new Set()).add(id));
  }

  async function useKey(key) {
    await Promise.all([...nodes.map(node => submitQuery(node, key)), h.sleep(randomInt(10_000)).then(() => submitQuery(nodes[randomInt(nodes.length)], key))]);
  }

  async function restartNode(node, signal, downtimeMs) {
    await h.killMember(node, signal);
    await h.sleep(downtimeMs);
    h.restartMember(node);
  }

  const faults = [
    node => restartNode(node, 'SIGKILL', 0),
    node => h.pauseMember(node, 1500),
    node => restartNode(node, 'SIGKILL', 6000),
    node => h.pauseMember(node, 8000),
    node => restartNode(node, 'SIGTERM', 0),
  ];
  const uses = [];
  const timer = setInterval(() => uses.push(useKey(randomUUID())), KEY_INTERVAL_MS);
  for (const index of g.createRange(FAULT_COUNT)) {
    await h.sleep(3000);
    await faults[index % faults.length](nodes[randomInt(nodes.length)]);
    for (const node of nodes) await h.waitUntilReady(node);
  }
  clearInterval(timer);
  await Promise.all(uses);
  const keys = [...idsByKey.keys()];
  await Promise.all(nodes.map(async node => { while (keys.length > 0) await submitQuery(node, keys.pop()); }));

  console.log(`${idsByKey.size} of ${uses.length} keys were accepted; responses by status: ${JSON.stringify(countsByStatus)}`);
  if (idsByKey.size < uses.length / 2) throw new Error('fewer than half of the keys were accepted');
  return [...idsByKey].filter(([, ids]) => ids.size > 1).map(([key, ids]) => `the key ${key} started the queries ${[...ids]}`);
});

// Promises B5, P104. The burst of load-costly-join-burst: 100 joins a second for 8 s, each by another user.
// Trigger: each node has run the same query once before, for a user with little data. With CONTROL=1, it has not.
// With TRIGGER=slow-pod, it has not either, and the pods answer after 2.5 s. TRIGGER=cheap-query,slow-pod combines both.
// Passes if the accepted queries take at most 20 times as long as the same join on the idle cluster, at the median.
import * as h from './harness.mjs';
import * as load from './load-support.mjs';

const TRIGGERS = h.IS_CONTROL ? [] : (process.env.TRIGGER ?? 'cheap-query').split(',');
const POD_DELAY_MS = TRIGGERS.includes('slow-pod') ? 2500 : 0;
const CLIENT_TIMEOUT_MS = 30_000;

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  await h.startServer(origin, (request, response) => setTimeout(
    () => h.sendTurtle(response, `<#it> <urn:x:value> ${load.createRange(request.url.endsWith('/few') ? 3 : 70).join(', ')} .`),
    request.url.startsWith('/burst') ? POD_DELAY_MS : 0));
  const cluster = await h.startCluster({ hasIssuer: true, heap: '2g', warmUp: '20s' });
  // Another variable name makes another template, so the measurement on the idle cluster does not inform admission.
  const runJoin = (name, index, documentName = 'many') => h.runQuery(cluster.nodes[index % 3],
    { query: `SELECT (COUNT(*) AS ?${name}) { ?s <urn:x:value> ?a, ?b, ?c FILTER(?a + ?b * ?c = 100) }`, seeds: [`${origin}/${name}${index}/${documentName}`], reachability: { rule: 'none' } },
    { token: issuer.mintToken(`${origin}/user${index}/profile#me`), timeoutMs: CLIENT_TIMEOUT_MS });
  const idle = [];
  for (const index of load.createRange(9)) idle.push(await runJoin('idle', index));
  if (!idle.every(result => result.end)) throw new Error(`on the idle cluster: ${load.countValues(idle.map(load.describeOutcome))}`);
  const idleMs = load.getQuantile(idle.map(result => result.durationMs), 0.5);
  if (TRIGGERS.includes('cheap-query')) for (const index of load.createRange(3)) await runJoin('burst', 9000 + index, 'few');

  const results = await load.runOpenLoop(100, 8000, index => runJoin('burst', index));
  const accepted = results.filter(result => result.id);
  if (accepted.length === 0) throw new Error(`no query was accepted: ${load.countValues(results.map(load.describeOutcome))}`);
  const medianMs = load.getQuantile(accepted.map(result => result.durationMs - POD_DELAY_MS), 0.5);
  const summary = `${accepted.length} accepted, ${results.filter(result => result.status === 429).length} busy; `
    + `${accepted.filter(result => result.end).length} ended within ${load.formatSeconds(CLIENT_TIMEOUT_MS)}; `
    + `median without the pod's delay ${load.formatSeconds(medianMs)}, idle ${load.formatSeconds(idleMs)}`;
  console.log(summary);
  return medianMs > 20 * idleMs ? [summary] : [];
});

// Promises P109 and P164: a paused node adds at most 3 s to a query.
// Trigger: while a long query runs, one of three nodes pauses for 5 s. After it is ready again, another node, which is not the executor, hangs.
// CONTROL=1 leaves out the first pause. CHECKOUT selects another built checkout.
import * as h from './harness.mjs';
import { createDeployment, createRequest, getOriginOptions, logStep, startQuery, startValuePod } from './storage-support.mjs';

const MAX_ROW_GAP_MS = 7000;
const DOCUMENT_COUNT = 400;
const checkout = process.env.CHECKOUT ?? '.';

await h.runScenario(async () => {
  await startValuePod();
  const deployment = createDeployment({ nodeOptions: getOriginOptions(), heap: '384m' });
  await deployment.startCoordinators({ checkout });
  const [executor, hung, paused] = await deployment.startNodes(3, { checkout, warmUp: '0s' });
  await h.sleep(3000);
  // The pod limit makes the query last about 40 s.
  const seeds = ['alice', 'bob'].flatMap(pod => createRequest(pod, DOCUMENT_COUNT).seeds);
  const query = await startQuery(executor, createRequest('', 0, { seeds, timeoutMs: 120_000 }));
  if ((await h.callApi(`${executor.url}/v1/queries/${query.id}`)).json.node !== executor.id) throw new Error('the query was forwarded to another node');
  await h.sleep(15_000);

  await (h.IS_CONTROL ? h.sleep(5000) : h.pauseMember(paused, 5000));
  await h.waitUntilReady(paused);
  await h.sleep(4000);
  const listRows = () => query.events.filter(event => event.type === 'row');
  const firstRowIndex = listRows().length - 1;
  await h.pauseMember(hung, 13_000);

  const times = listRows().slice(firstRowIndex).map(row => row.timeMs);
  if (times.length < 2) return ['the query sent no row during the 13 s for which one node hung'];
  const maxGapMs = Math.round(Math.max(...times.slice(1).map((timeMs, index) => timeMs - times[index])));
  logStep(`longest gap between rows during the hang: ${maxGapMs} ms`);
  return maxGapMs <= MAX_ROW_GAP_MS ? [] : [`with two healthy nodes, a query that was accepted with three log copies sent no row for ${maxGapMs} ms`];
});

// Promise 5: a pod receives at most 10 requests a second. Needs nginx.
// Trigger: a pod server behind nginx is paused, and neither a pod pattern nor a storage root names its pod. The control has a pattern.
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';
import { checkStalledBackend, startProxy } from './guards-proxy-support.mjs';

await h.runScenario(async () => {
  const [origin, backendOrigin] = [1, 2].map(h.getPodOrigin);
  const backend = await g.startPodProcess(backendOrigin);
  startProxy(origin, { '/': backendOrigin });
  const { nodes } = await h.startCluster({ heap: '512m', hasPodPatterns: h.IS_CONTROL });
  return checkStalledBackend({ node: nodes[0], backend, podUrls: [`${origin}/alice/`] });
});

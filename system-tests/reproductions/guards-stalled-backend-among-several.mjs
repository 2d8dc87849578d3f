// Promise 5: a pod receives at most 10 requests a second. Needs nginx.
// Trigger: one of two pod servers behind nginx is paused, while the other answers. The control requests nothing from the other.
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';
import { checkStalledBackend, startProxy } from './guards-proxy-support.mjs';

await h.runScenario(async () => {
  const [origin, backendOrigin, otherBackendOrigin] = [1, 2, 3].map(h.getPodOrigin);
  const backend = await g.startPodProcess(backendOrigin);
  await g.startPodProcess(otherBackendOrigin);
  startProxy(origin, { '/alice/': backendOrigin, '/': otherBackendOrigin });
  const { nodes } = await h.startCluster({ heap: '512m' });
  // With this many, one shares the event loop of Alice's pod.
  const otherPodUrls = g.createRange(h.IS_CONTROL ? 0 : 30, index => `${origin}/other${index}/`);
  return checkStalledBackend({ node: nodes[0], backend, podUrls: [`${origin}/alice/`, ...otherPodUrls] });
});

// Promise 5: a pod receives at most 10 requests a second, also while nodes fail. Needs nginx.
// Trigger: a node is killed while a pod server behind nginx is paused. The control kills no node.
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';
import { checkStalledBackend, startProxy } from './guards-proxy-support.mjs';

await h.runScenario(async () => {
  const [origin, backendOrigin] = [1, 2].map(h.getPodOrigin);
  const backend = await g.startPodProcess(backendOrigin);
  startProxy(origin, { '/': backendOrigin });
  const { nodes } = await h.startCluster({ heap: '512m' });
  // With this many, the killed node owns one.
  const podUrls = g.createRange(24, index => `${origin}/pod${index}/`);
  return checkStalledBackend({ node: nodes[0], backend, podUrls, onStall: () => h.IS_CONTROL || h.killMember(nodes[1]) });
});

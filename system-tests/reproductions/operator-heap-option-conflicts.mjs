// The command line takes precedence over the environment.
// Trigger: LTQ_JAVA_OPTS has a smaller heap than --heap. With CONTROL=1, it has none.
import * as h from './harness.mjs';

await h.runScenario(async () => {
  if (!h.IS_CONTROL) process.env.LTQ_JAVA_OPTS = '-Xms200m -Xmx256m';
  let cluster;
  try {
    cluster = await h.startCluster({ nodeCount: 1, heap: '600m' });
  } catch (error) {
    return [error.message];
  }
  const heapOptions = cluster.nodes[0].command.filter(option => /^-Xm[sx]/.test(option)).slice(-2).join(' ');
  return heapOptions === '-Xms600m -Xmx600m' ? [] : [`the node has ${heapOptions}, expected 600m`];
});

// Promises P154, P84: one embedded engine serves several threads, and obtains tokens for client credentials.
// Trigger: the callers are tasks of ForkJoinPool.commonPool(). With CONTROL=1, they run in a thread pool of their own.
import * as h from './harness.mjs';
import { runJava } from './clients-support.mjs';
import { startProvider } from './clients-provider-support.mjs';

const USER_COUNT = 6;

await h.runScenario(async () => {
  await startProvider();
  // With four processors, the common pool has three threads.
  const { lines } = await runJava(new URL('clients-EmbeddedClientCredentials.java', import.meta.url).href,
    [h.getPodOrigin(), h.ISSUER, String(USER_COUNT), h.IS_CONTROL ? 'dedicated' : 'common'], { javaOptions: ['-XX:ActiveProcessorCount=4'] });
  console.log(lines);
  if (lines.length !== USER_COUNT) throw new Error(`expected ${USER_COUNT} results, got ${lines.length}`);
  const wrongLines = lines.filter(line => !line.startsWith('COMPLETE rowCount=1 '));
  return wrongLines.length > 0 ? [`${wrongLines.length} of ${USER_COUNT} one-document queries lost their row: ${wrongLines[0]}`] : [];
});

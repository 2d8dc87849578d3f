// Promises B1, P40; a regression against 6a36ad67. Trigger: two patterns are wrapped in { SELECT * { ... } }, and an outer pattern binds their subject.
// With CONTROL=1, they are in a plain group.
import * as h from './harness.mjs';
import { selectRows, startWorld } from './answers-support.mjs';

const POST_COUNT = 12_000;
const TAG_COUNT = 10;

await h.runScenario(async () => {
  const posts = Array.from({ length: POST_COUNT }, (_, index) => `<#post${index}> :tag "tag${index % TAG_COUNT}" .`);
  const node = await startWorld({ '/alice/card': '<#me> :likes </forum/index#post1> .', '/forum/index': posts.join('\n') });
  const group = '{ ?post :tag ?tag . ?related :tag ?tag }';
  const result = await selectRows(node, `SELECT ?related { </alice/card#me> :likes ?post . ${h.IS_CONTROL ? group : `{ SELECT * ${group} }`} }`);
  console.log(`${result.end?.status ?? result.failure?.code}, ${result.rows.length} rows, ${Math.round(result.durationMs)} ms`);
  if (!result.end && !result.failure) throw new Error(`the stream has no end: ${result.text.slice(-300)}`);
  return result.end?.status === 'complete' && result.rows.length === POST_COUNT / TAG_COUNT
    ? [] : [`expected ${POST_COUNT / TAG_COUNT} rows, got ${result.rows.length} and ${result.failure?.code}: ${result.failure?.detail}`];
});

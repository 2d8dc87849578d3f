// docs/apps/sparql.md, "Limits": a regular expression without a construct that needs backtracking takes linear time.
// Trigger: a REPLACE with many matches, each of which first scans to the end of the line. With CONTROL=1, the post has 1,000 characters.
import * as h from './harness.mjs';
import { createText, LATIN, startEvaluator } from './clients-regex-support.mjs';

await h.runScenario(async () => {
  const evaluateExpression = await startEvaluator();
  const text = createText(LATIN, h.IS_CONTROL ? 1000 : 12_000);
  const { value, failure } = await evaluateExpression(String.raw`REPLACE(?text, ".*Graz|\\s+", "_")`, text);
  return value === text.replace(/\s+/g, '_') ? [] : [`REPLACE on ${text.length} characters: ${failure ? `${failure.code}: ${failure.detail}` : 'wrong value'}`];
});

// docs/apps/sparql.md, "Limits": only a pattern that needs backtracking can fail a query on a text of some thousand characters.
// Trigger: a keyword list or a bounded repetition on one Cyrillic post. With CONTROL=1, the post is Latin. 6a36ad67 answers both.
import * as h from './harness.mjs';
import { createText, createWord, CYRILLIC, LATIN, startEvaluator } from './clients-regex-support.mjs';

await h.runScenario(async () => {
  const evaluateExpression = await startEvaluator();
  const alphabet = h.IS_CONTROL ? LATIN : CYRILLIC;
  const keywords = Array.from({ length: 150 }, () => createWord(alphabet, 8));
  const cases = [
    ['150 keywords', `REGEX(?text, "${keywords.join('|')}", "i")`, createText(alphabet, 40_000) + keywords[0]],
    ['.{0,200}Graz', 'REGEX(?text, ".{0,200}Graz")', `${createText(alphabet, 20_000)}Graz`],
  ];
  const violations = [];
  for (const [name, expression, text] of cases) {
    const { value, failure } = await evaluateExpression(expression, text);
    if (value !== 'true') violations.push(`${name} on ${text.length} characters: expected true, got ${failure ? `${failure.code}: ${failure.detail}` : value}`);
  }
  return violations;
});

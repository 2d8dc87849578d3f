// Promises B1, P48: regular expressions have Java's syntax, so a line that cannot match does not change the result.
// Trigger: the post starts with an unrelated line of 3,000 characters. With CONTROL=1, that line has 30.
import * as h from './harness.mjs';
import { createText, LATIN, startEvaluator } from './clients-regex-support.mjs';

// Each expected value is that of java.util.regex, for either length.
const CASES = [
  { expression: String.raw`STRAFTER(REPLACE(?text, ".*tags:(\\w*,?)*", "[$1]"), "\n")`, line: 'tags:a,b,c', expected: '[]' },
  { expression: String.raw`STRAFTER(REPLACE(?text, ".*tags:(\\s*|\\w+)*", "[]"), "\n")`, line: 'tags: abc def', expected: '[]abc def' },
  { expression: 'REGEX(?text, "(.*)straße", "i")', line: 'HAUPTSTRAẞE', expected: 'true' },
  { expression: String.raw`REGEX(?text, "(.*) Graz \\s \\d{4, 5}", "x")`, line: 'Graz 8010', expected: 'true' },
];

await h.runScenario(async () => {
  const evaluateExpression = await startEvaluator();
  const firstLine = createText(LATIN, h.IS_CONTROL ? 30 : 3000);
  const violations = [];
  for (const { expression, line, expected } of CASES) {
    const { value, failure } = await evaluateExpression(expression, `${firstLine}\n${line}`);
    if (failure) throw new Error(`${expression} failed with ${failure.code}`);
    if (value !== expected) violations.push(`${expression} on "${line}": expected "${expected}", got ${JSON.stringify(value) ?? 'an unbound value'}, labelled complete`);
  }
  return violations;
});

# An ordinary regular expression fails on a long post

Found by an independent test of answers, run by a model. Scripts: `answers-regex-long-post-fails-query`.

## Symptom
`(.*)Graz(.*)` on 12,000 characters exceeded the limit on character operations, and `^(\w+ )*Graz` overflowed the stack. Either failed the
query. A code review added that a long character class was charged like one character.

## Cause
`java.util.regex` backtracks and recurses. The limit was fixed, whatever the length of the text, and the manual did not state it.

## Fix
A search that takes too long ([the rule](regex-fallback-fails-query.md)), or exceeds the stack, continues in `RegexSimulation`, which takes linear time. Its character
tests and anchors are still Java's. RE2/J was not used, because its classes, `$` and `\b` differ from Java's, so a result would depend on
the length of the text. The limit grows with the longest term, and a class is charged by its length.

## Cost
One solution can occupy a query loop for a few seconds if it reads a term of megabytes. A pattern that needs backtracking, or a costly one
on megabytes of text, still fails the query at the limit, which the manual now states: evaluation cannot be suspended inside an expression.

## Test
`UntrustedQueryTest`: `matchesLongTextWithoutBacktracking`, `searchesTextOfLargestDocument` and `chargesForLengthOfCharacterClass`. Its
runaway patterns now have back references. `RegexProgramTest` compares 20,000 random searches with Java's.

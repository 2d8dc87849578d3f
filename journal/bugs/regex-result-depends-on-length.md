# REGEX and REPLACE gave other values on a long text

Found by an independent test of the clients, run by a model. Script: `clients-regex-result-depends-on-length`.

## Symptom and cause
The [fix for long texts](regex-long-text.md) added a second matcher, which differed from `java.util.regex`. Its test compared neither
groups nor loops that can be empty. The last two rows came from reading Java's matcher and from a lead of the same test.

| Difference | Fix |
| --- | --- |
| Java leaves a loop after an empty repetition | Only Java matches a pattern that repeats a group that can be empty |
| Java folds the case of `ß` only within a sequence of literals | The test of such a literal is compiled as a sequence |
| With the flag `x`, `{4, 5}` was several tokens | The pattern is tokenized again after the removal of whitespace |
| Java keeps what `(?:(a),)*` captured in a repetition that it has undone | Only Java runs a `REPLACE` with a capturing group inside a repeated one |
| Java can start a match between two surrogates | Such a match is skipped |

## Cost
The patterns that are left to Java can fail a query on a long text, as in 0.2.0. The manual lists them.

## Test
`LongTextRegexTest.returnsSameValueAfterShortAndLongLine`. `RegexProgramTest` compares all matches and groups of 20,000 random patterns;
one run with 300,000 found no difference on JDK 17.

# The second regex matcher failed queries that the first would have answered

Found by an independent test of the clients, run by a model. Scripts: `clients-regex-fallback-fails-query`, `clients-regex-replace-quadratic`.

## Symptom
150 keywords, or `.{0,200}Graz`, on a Cyrillic post ended with `cpu_limit_exceeded`, although 0.2.0 answered. So did
`REPLACE(?text, ".*Graz|\\s+", "_")` on 12,000 characters, which the manual called linear.

## Cause
A search left `java.util.regex` after eight accesses per character, whatever the size of the pattern, for a simulation that could cost far
more. Each search of a `REPLACE` repeated the failed threads of the one before. Every character class raised the charge of each access.

## Fix
Java runs until it has cost as much as the simulation can at most, or 64 million operations, the limit of 0.2.0. The abandoned work does not
count toward the limit, so changing the matcher fails no search that Java would have finished within that. The simulation records its
visited states across searches, which makes all of them together linear. A class costs extra only beyond 32 characters.

## Cost
One solution may take 64 million more operations. A quadratic search runs longer before it changes its matcher. A simulation records at most
2^26 states, in up to 16 MiB. A pattern with a longer class is still charged more than in 0.2.0, where it could block a query loop.

## Test
`LongTextRegexTest`.

# One value blocks a query loop inside a library call

Found by independent tests of answers and of load, run by a model. Scripts: `answers-duration-blocks-query-loop`,
`load-lcase-blocks-query-loop`.

## Symptom
A post with durations of 2^31 days, years near 58000, or 400 KB of sigmas under `LCASE`, occupied a query loop for minutes. Neither the
timeout nor `DELETE` ended the query.

## Cause
Limits are checked between slices, and calls were charged after they returned. Jena's durations add one month at a time, and the JDK's case
conversion and the removal of dot segments in `IRI` are quadratic.

## Fix
`TemporalValue` and `DurationValue` hold dates and durations as exact numbers, so that comparison and arithmetic take no longer for larger
values. `LetterCase` converts one character at a time. `IRI` scans an absolute IRI once and charges a relative one beforehand. Exact
arithmetic, long constants and the comparison of long strings in a sort are charged too.

## Cost
A year of over nine digits has no value, and `IRI` resolves a relative reference only up to 8,192 characters. The difference of two times is
now an `xsd:dayTimeDuration`.

## Test
`FunctionCostTest`. With a timeout of 3 s per case, 13 of its 28 cases failed before the fix.

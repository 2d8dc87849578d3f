# Functions and literals deviate from SPARQL 1.1

Found by independent tests of answers and of values, run by a model. Scripts: `answers-function-values`, `values-literal-values`.

## Symptom
Wrong values of `SUBSTR`, `ROUND` and `MONTH`, of comparisons with NaN, negative zero and supplementary characters, and of ill-formed
booleans. A time with ten fractional digits had no value. A link query with the decimal `"1."` was malformed.

## Cause
These were Jena's functions, and the tests compared them with Jena.

## Fix
`FunctionLibrary` replaces each function that deviates. Reading all of Jena's implementations found more: casts that kept `007` or made NaN
true, `STR` of a blank node, `ENCODE_FOR_URI` of `%`, `LANGMATCHES`, `STRLANG` with a malformed tag, hour 24, the replacement syntax of
`REPLACE` and its patterns that match the empty string, and case conversion in the default locale. `PatternFormatter` abbreviates only
literals that are tokens.

About 70,000 expressions, every function over 52 terms or their pairs, were then compared with Oxigraph. That found the missing canonical
form in `xsd:string` of dates and durations. The other differences were Oxigraph's normalization of stored terms, operators that only one of
the two extends, and cases in which the specification has ltq's result, such as NaN under `<` and the effective boolean value of a tagged string.

## Cost
`ArqCorrections` gives the verifier and the property tests the corrected comparisons, date parts, `STR` and `SUBSTR`. [The others followed](verifier-rejects-right-rows.md).

## Test
`FunctionValuesTest` and `LinkQueryLiteralTest`.

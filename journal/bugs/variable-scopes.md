# Variables of different scopes share a value

Found by independent tests of answers and of values, run by a model. Scripts: `answers-group-by-drops-rows`,
`values-optional-subquery-filter`.

## Symptom
`GROUP BY (LCASE(?tag) AS ?tag)` dropped rows. The filter of `OPTIONAL { SELECT * { ... } }` saw outer variables. `CONSTRUCT WHERE` with a
blank node and `LIMIT` had no triples.

## Cause
The key was bound in the slot of the pattern's variable. Jena's algebra has no projection for `SELECT *`. Its template for `CONSTRUCT WHERE`
has variables in place of blank nodes.

## Fix
Such a key has a slot of its own until the rows are grouped. The parser lists the variables of a `SELECT *` subquery, as the verifier's
does. The template gets its blank nodes back.

## Cost
None measured.

## Test
`SemanticsTest`: `groupsByExpressionUnderNameOfPatternVariable`, `hidesOuterVariablesFromFilterOfStarSubquery` and
`createsBlankNodeOfShortConstruct`.

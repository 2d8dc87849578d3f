# The sort order is not transitive, and equal values do not tie

Found by independent tests of answers and of values, run by a model. Scripts: `values-order-not-transitive`,
`answers-feed-paging-equal-times`.

## Symptom
Times with and without a zone, or durations in months and days, scrambled `ORDER BY` and `MIN`. Two spellings of one instant made paging
lose a post.

## Cause
`TermOrder` fell back to Jena's comparison, which uses values for some pairs and text for others, and breaks a tie before the next key is
read.

## Fix
Every term has a kind and, within it, an exact number or a byte string. Rows are compared by the values of all keys first, and by spelling
only then. `<` takes a dateTime without a zone as UTC too, so a filter for the next page agrees with the sort.

## Cost
The order of rows with equal first keys changes. The verifier's order follows.

## Test
`ValueOrderTest`.

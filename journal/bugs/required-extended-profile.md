# `required` ignores the extended profile

Found by independent tests of answers and of the clients, run by a model. Scripts: `answers-required-ignores-extended-profile`,
`clients-required-extended-profile`.

## Symptom
With the link to the block list in the extended profile, a failing list made a blocked user appear, although it was `required`.

## Cause
The required path was always compiled like the rule `path`, which has no extended profiles.

## Fix
It uses them under each rule that reads them: `query`, `demand`, `solid` and `all`. The verifier's `TraversalScope` does the same.

## Cost
An extended profile that cannot be read now fails a query with `required`, and rows wait for it.

## Test
`RequiredDocumentsTest.looksInExtendedProfileWhereRuleDoes`.

# A short redirect chain fails if a long one joins it first

Found by an independent test of documents, run by a model. Scripts: `documents-redirect-chain-depends-on-order`.

## Symptom
A seed with three redirects was not read if the responses of a chain of eleven, which passed through it, arrived first.

## Cause
The first redirect that made any chain longer than ten failed.

## Fix
`RedirectChains` counts from the nearest seed or link. A redirect at depth ten waits until a link shortens its chain, or until the traversal
has nothing else to do.

## Cost
Such a failure is reported later. A bound of 100 on joined chains keeps their ends cheap to find; beyond it, the order still decides which
redirect fails.

## Test
`DocumentSemanticsTest.followsShortRedirectChainThatLongerOneJoins`.

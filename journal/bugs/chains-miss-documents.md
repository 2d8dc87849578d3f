# Chains stop at cycles and at the variables of subqueries

Found by an independent test of answers, run by a model. Scripts: `answers-cycle-pattern-not-fetched`,
`answers-subquery-variable-stops-chain`.

## Symptom
Mutual follows, and a subquery that reuses a variable name, gave too few rows, or too many under negation, in a `complete` answer.

## Cause
`ChainCompiler` dropped every pattern that returns to a variable of its chain, and `QueryPatterns` compared the variables of all scopes by
name.

## Fix
A chain takes a closing pattern from its subject, and ends there. The variables that a subquery does not project get local names. The
verifier implements both rules separately. A first version recomputed the closing patterns for every continuation, and exceeded the
allocation limit of `ResourceLimitTest`.

## Cost
Cyclic queries read more documents. A chain no longer enters a subquery through a variable that it does not project; a hint names the
pattern.

## Test
`ReachabilityRulesTest.queryRuleFetchesOnlyTermsFromWhichChainGoesOn`, which now also runs the verifier, and `SubjectDocumentTest`.

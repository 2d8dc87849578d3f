# `incompletePatterns` names the wrong pattern for an extended profile

Found by a code review, run by a model.

## Symptom
If one document had terms of two variables, the failure of one term's extended profile was counted for the patterns of the other.

## Cause
A term without further steps is stored in its document without its state, which was taken to be the first state of that document.

## Fix
`PathLinkExtractor` stores a term in that way only if the two states are the same.

## Cost
One more visit for such a term.

## Test
`IncompletePatternsTest.countsExtendedProfileForTheStateOfItsOwnSubject`.

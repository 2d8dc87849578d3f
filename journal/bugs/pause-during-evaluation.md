# A pause of the process counts as evaluation time

Found by a code review, run by a model.

## Symptom
A pause in the middle of a step used up `timeoutMs`, after which an evaluation of more than a few million steps failed with
`cpu_limit_exceeded`. This was shown in a unit test only.

## Cause
`QueryTimings` measures activities by the clock. The CPU limit capped one slice at a second, but the evaluation deadline did not.

## Fix
Both use the same cap.

## Cost
None.

## Test
`QueryTimingsTest`.

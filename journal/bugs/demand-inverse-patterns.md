# `demand` holds back the subjects of a pattern that it reaches backwards

Found by an independent test of answers, run by a model. Scripts: `answers-demand-differs-own-documents`.

## Symptom
`demand` gave other rows than `query`, although each triple was in its subject's document.

## Cause
A pattern counted as covered if any chain reached it. The matches of one that is reached from its object lie in documents that `query` reads
for other patterns, and that guards held back. The property test missed it, because its webs for inverse steps had each link in both
documents.

## Fix
A query has guards only if forward steps within its own scope lead to every pattern. Nothing tells the engine which unread document has such
a triple, so no narrower rule is safe.

## Cost
Such queries read what `query` reads. Of 60 random queries with inverse steps, 8 read less than under `query`; more than 20 did before. The
homepage and the feed keep their guards.

## Test
`SubjectDocumentTest`. `DemandPropertyTest` also runs inverse steps on webs that have each link in its subject's document only, and takes
more seeds to reach its unchanged number of pruned runs.

# Projected documents could queue up without a bound

**Found by** a code review, run by a model. Shown in a unit test only.

**Cause.** A block of triples from a pod's owner bypassed `BodyBudget`. Only an estimate from the sizes of earlier responses limited the open
requests, so a query that was throttled after many small documents could queue thousands of blocks of up to 128 KiB.

**Fix.** Once a query's queued blocks exceed its share of the budget, further ones are held, or dropped and requested again, like any body.
Charging all blocks was rejected: it takes a node-wide lock per document, and throttled hub queries would fill the budget for everyone.

**Cost.** Two atomic additions per document; not measured. The blocks within the share still count toward no total of the node.

**Test.** `RequesterTest`.

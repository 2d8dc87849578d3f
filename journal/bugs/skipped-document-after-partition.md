# One document was skipped as `pod_rate_limit` during partitions (open)

**Found by** `PartitionTest.survivesPartitionsOfANode`, which failed in its one run on 311cb668 and passed its one run on cb78fe0d.

**Symptom.** One of 230 queries, which was never resumed, ended `partial` with one document of a healthy pod skipped.

**Cause.** Not found. The two commits differ in `fetch.schedule` only in the handling of renewed tokens, so both probably have the bug.
The reason most likely comes from `LoadShedder`, which is unchanged there since 0.2.0. One suspect, from reading alone, is
`HeldExchanges`: a new owner's requests now wait for a probe, which could lengthen the pod's queue or its estimated send interval.

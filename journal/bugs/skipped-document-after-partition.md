# A few long reads starved a visit of one document

- **Found by** `PartitionTest.survivesPartitionsOfANode`, which failed in one of two runs.
- **Symptom:** one of 230 queries ended `partial`, with one document of a healthy pod skipped as `pod_rate_limit`.
- **Cause:** the pod was one of those that the test saturates: four users each request 20 seeds of it. At a new owner, or after the pod
  was idle, their lanes start again at rank 2, and all 80 requests precede any document that is far from its seed. The usual deadline of
  3 s sheds most of them, but a partition extends it. The visitor's one request then could not be served in time, and was shed.
  The run's query log shows the pod and the skip; the state of its queue is inferred, and the test below reproduces the skip from it.
  0.2.0 has the same order, and [its model](../permit-order.md#starvation-by-repeated-reads) had left 10 of 800 visits skipped or late.
- **Fix:** a lane that has outgrown its base rank leaves every second of its turns to the lane with the least demand.
- **Not chosen:** ranking short visits before such lanes, which lets many short visits starve eleven follow lists.
- **Cost:** at a saturated pod, more than ten documents near a seed can take twice as long.
- **Tests:** `SaturatedPodTest.servesShortVisitBehindSimultaneousLongReadsNearSeed`, and `servesLongReadNearSeedBesideManyShortVisits` for the cost.

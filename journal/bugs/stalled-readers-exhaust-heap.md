# Stalled readers of a large row exhausted a node's heap (open)

**Found by** `ExhaustionTest.survivesStalledReadersOfLargeRow`, which failed in its one run on 311cb668 and passed its one run on cb78fe0d.

**Symptom.** With 1,500 stalled readers, a node with 768 MiB left and rejoined the cluster repeatedly, and then exited with `OutOfMemoryError`.
In the same run, a query of `requestsNoneOfFourHundredEndlessBodiesRepeatedly` had no `end` event. Other work shared the machine
during the first minutes of that class, but not when the node exited.

**Cause.** Not found. The two commits do not differ in the streaming of responses, so both probably have the bug. The first suspect
is `ResponseBudget`, which [no longer cuts fast readers](fast-reader-evicted.md).

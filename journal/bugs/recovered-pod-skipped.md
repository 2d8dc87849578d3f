# A recovered pod was skipped when it returned to a former owner

- **Found by** `ltq bench --verify` at 0d1cb918, on four nodes with a slow origin, pauses, a crash and a drain. The origins were not direct.
- **Symptom:** three of 145 verified answers listed 4-5 documents of one working pod each as `pod_unavailable`.
- **What the record shows:** all three queries spanned a node's removal. Each pod had stalled in the run's first minute, had been requested then by queries that began within a second of each other, and had been read
  repeatedly since. The record has no owners, so the move of those pods during their stall is an inference. The slow origin was a wrong guess.
- **Cause:** requests that hang [keep their permits](stalled-backend-behind-proxy.md) until their origin answers a later one. A node that loses its pods at that origin sends no later one, so the silence grew
  for up to two minutes. When the next owner failed, the pod came back with three permits, which the hung requests filled. That counted as a blocked pod with a long silence, and its waiters were skipped at once.
- **Fix:** the silence restarts while the node has at most half of the pod's permits, as it does after a pause of the node. The permits stay held, so the pod limit is unaffected.
- **Test:** `RouteFaultTest.skipsNoPodForRequestsThatHungBeforeAnotherNodeOwnedIt`, which got `pod_unavailable` before. The run on four nodes was not repeated.

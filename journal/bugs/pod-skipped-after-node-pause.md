# A recovered pod was skipped after a node's pause

- **Found by** seed 26 of the simulated pause of all nodes.
- **Symptom:** a server left requests unanswered for 0.8 s, and all nodes then paused for 16 s. Queries that arrived 2 s after the pause skipped its pods as `pod_unavailable`.
- **Cause:** seven hung requests filled a pod's transit limit, and timed out 3 s after the pause. They [kept their permits](stalled-backend-behind-proxy.md), and the next request
  had to await a read probe, for about 0.1 s. Their age counted as the backend's present silence, although they had been sent 18 s before, so the pod's queue was skipped meanwhile.
- **Fix:** after a pause of a second or more, that silence starts again, once the request is held. The permits are held as before.
- **Cost:** after such a pause, requests to a backend that is still stalled wait for up to one more fetch timeout before they are skipped.
- **Test:** `RouteFaultTest.skipsNoPodForRequestsThatHungBeforeAPauseOfTheFetcher`.

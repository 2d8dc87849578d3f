# A query of an isolated node missed its deadline

- **Found by** simulation seed 701, the only failure among seeds 0-999 at cba3e0e6.
- **Symptom:** the only running node was cut off for 8 s. One of its queries skipped its seed as `deadline`, with no fault delay.
- **Cause:** the response was lost. The request was repeated, and its wait counted, only once a round trip had confirmed the timeout, 0.2 s after the deadline.
- **Fix:** while an overdue request may have lost its response, each check counts its wait.
- **Test:** `RouteFaultTest.countsWaitForAResponseAsFaultDelayWhileTheNodeIsCutOff`.

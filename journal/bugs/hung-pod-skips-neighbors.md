# One pod that hung got its undiscovered neighbors skipped

- **Found by** an independent test of the core, run by a model. Script: `core-hung-pod-skips-neighbours`.
- **Symptom:** at a server without a pod pattern, one user's requests to a pod hung. Another user's query listed 8 working pods as `pod_unavailable`, without a request.
- **Cause:** a pod that never answers never names its root, so its timeouts counted against all URLs of unknown storage root.
- **Fix:** such timeouts apply to their top-level directories, as [pauses](retry-after-pauses-origin.md) do. They apply to the whole origin once three
  directories have them without a response in between, or if the server does not connect or read.
- **Cost:** at an origin that hangs as a whole, a query can wait for up to two more rounds of timeouts. Undiscovered pods under one directory are
  still skipped together, and so are the neighbors of three pods that hang at once; a pod pattern separates them.
- **Tests:** `StorageDiscoveryTest.readsUndiscoveredNeighborsOfAPodThatHangs` and `skipsAllOfAnUndiscoveredOriginOnceSeveralDirectoriesHang`.

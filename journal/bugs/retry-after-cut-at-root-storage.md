# A pod at its origin's root got requests 5 s into its `Retry-After`

- **Found by** an independent test of the core, run by a model. Script: `core-retry-after-cut-at-root-storage`. No release had this bug.
- **Symptom:** a pod whose storage root is `/` answered 429 with `Retry-After: 60`. After 5 s it got requests for its other top-level containers.
- **Cause:** discovery ignored that root, since it needs no limit of its own. So the pod counted as undiscovered, and e10f8de8 paused only one directory.
- **Fix:** that root is recorded and sent to the peers like any other, and a pause then applies to the whole origin.
- **Cost:** on a server that announces `/` as a storage and has other storages below it, a refusal pauses all that are still undiscovered.
  A site that announces no storage is still paused by directory, since it cannot be told from a server of many pods.
- **Test:** `PauseTest.pausesWholeOriginWhoseRootIsAStorage`.

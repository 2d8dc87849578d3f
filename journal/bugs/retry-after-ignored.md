# `Retry-After` was cut short, and lost with the pod's owner

- **Found by** an independent test of the guards, run by a model. Script: `guards-retry-after-ignored`.
- **Symptom:** a pod that answered 503 with `Retry-After: 300` got a request every 5 s. After a 429, the pods of a stopped node got one within seconds.
- **Cause:** a cap of 5 s for 503, and pauses that only the owner's memory held.
- **Fix:** both statuses pause for up to 10 minutes. Each node sends its pauses of more than a second to all peers, and all that it knows to a peer that connects, so they outlast a crash and a rolling restart.
  A response that names its storage root pauses that pod, no longer all undiscovered pods of its origin. Passing pauses on with the hand-over alone would not have covered a crash.
- **Cost:** one more frame type in the peer protocol. A node keeps the latest 10,000 pauses for others; beyond that, only the owner has them. A pod that recovers early stays skipped for as long as it asked.
- **Tests:** `PauseTest.obeysLongRetryAfterOf503` and `nextOwnerKeepsPause`, `PauseRelayTest`, `StorageDiscoveryTest.pausesOnlyTheStorageThatNamesItselfInItsRefusal`.

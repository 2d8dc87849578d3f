# An origin's next owner discovered its storage roots again

- **Found by** an independent test of the core, run by a model. Script: `faults-failover-forgets-storage-roots`.
- **Symptom:** a query over 250 pods of an origin without a pod pattern took 1.2 s. When the origin's owner crashed, it ended `partial` with 90 rows.
- **Cause:** only the owner's memory held the roots. Its successor treated the origin as one pod, and learned 10 roots a second.
- **Fix:** each node sends the roots that it discovers to all peers, and all that it knows to a peer that connects. An owner adopts
  such a root as it does a discovered one, so the new limiter counts the requests already sent under the origin's.
  Extending the deadline instead would have kept the wait, which is 8 minutes for 5,000 pods.
- **Cost:** one more frame type in the peer protocol, and up to 50,000 keys of at most 512 characters on each node.
- **Tests:** `StorageDiscoveryTest.nextOwnerKeepsRoots` and `keepsLimitOfPodWhoseRootArrivesFromPeerDuringItsRequests`, `StorageRootRelayTest`.

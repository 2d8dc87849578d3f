# A node that missed another's restart fenced that node's ledgers

**Found by** an independent test of the operator's tools, run by a model: `operator-stale-bookie-registration`.

**Symptom.** After a node restarted while a coordinator hung, another node kept the dead process's registration. It cut healthy streams, and no node was safe to stop.

**Cause.** After a reconnection, `CuratorCache` reports a node only if its version has changed. One that was deleted and created again has version 0 both times.

**Fix.** The registry also reads the cache periodically.

**Tests.** `BookieConnectionTest.findsRegistrationThatWasReplacedWhileTheCoordinatorWasUnreachable` checks that the cache has the new value. Only the script covers the periodic call.

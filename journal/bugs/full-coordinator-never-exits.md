# A coordinator that could not write a snapshot hung instead of exiting

**Found by** an independent test of the operator's tools, run by a model: `operator-full-coordinator-never-exits`.

**Symptom.** A coordinator that won an election with a full disk ignored SIGTERM and was never restarted. Two of them kept the cluster down after the space was freed.

**Cause.** ZooKeeper calls `System.exit` on the leader's thread. That waits for the shutdown hook, which waits for that thread.

**Fix.** Every exit that ZooKeeper requests halts the process, after it has logged the cause.

**Cost.** Such an exit is a crash, from which the next start recovers.

**Test.** `SnapshotFailureTest`.

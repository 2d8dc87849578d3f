# A coordinator that started on a full disk rejoined in a loop

**Found by** an independent test of the operator's tools, run by a model: `operator-full-coordinator-restarts-silently`.

**Symptom.** The process neither served nor exited, named no cause, and made the leader log 3.8 MB in 45 s.

**Cause.** After an election, a member's first write is the new epoch. ZooKeeper answers its failure with another election, and only failed writes of transactions and snapshots stopped the process.

**Fix.** A failed write of either epoch file stops it as well.

**Cost.** None.

**Test.** `CoordinatorTest.memberStopsIfItCannotWriteItsEpoch`.

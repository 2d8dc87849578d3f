# A coordinator that crashed while it caught up never started again

**Found by** an independent test of the operator's tools, run by a model. Scripts: `operator-coordinator-crash-during-sync`, and `operator-full-coordinator-never-starts`, in which a full disk ends the catch-up.

**Symptom.** It exited at every start with `The current epoch, 1, is older than the last zxid`. After their next restart, the other two then did not vote.

**Cause.** A follower logs the leader's transactions, and then records their epoch in a file. ZooKeeper refuses a directory that a crash has left between the two steps.

**Fix.** `EpochRecoveringDatabase` raises the recorded epoch to that of the last stored transaction. That is safe although the catch-up may be incomplete. The epoch
claims only the history with which it began, and the log has that history before any transaction of the epoch. The accepted epoch would not be safe, since it is recorded before the catch-up.

**Cost.** One check for a file at each start.

**Test.** `CoordinatorTest.restartsAllMembersAfterOneCrashedBeforeRecordingItsEpoch`, whose two cases failed without the fix.

**What remains** (by reading). The raised epoch is synced, but the log that was just read may not be. After a power loss directly afterwards, the member can overstate its log to `VotingGuard`. [A review](../leads/fixes-of-fetcher-and-coordinators.md) found that elections stay safe.

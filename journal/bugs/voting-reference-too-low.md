# A coordinator with an old directory could vote beside a lagging one

**Found by** reading, in independent tests of storage and of the operator's tools, run by models. The tests below show the wrong decisions. No loss was produced on real processes.

`VotingGuard` keeps coordinators that lack a confirmed write from forming a majority. It compares their logs with a reference, which could be too low.

| Cause | Fix |
| --- | --- |
| A follower reported its last applied transaction. A write is confirmed earlier, when it is logged | It reports the last synced one. An unsynced one could vanish, and leave a reference that nobody reaches |
| The reference came from each member's first answer. A lagging member that had waited for long took an old copy for current, while that one expected it to go on waiting | Whenever a member appears, the latest answers of all count. Counting every answer would keep a busy follower always behind the reference |

**Regression.** `CoordinatorTest.memberWithOldDataDoesNotVoteAwayCommittedWrite` then failed: a third member did not vote until the next write. Its reference was the new leader's zxid, the start of the epoch, while the follower still reported the previous epoch's last write. Both now report the epoch's start (`EnsembleRunnerTest.reportsOneStatusForLeaderAndFollowerBeforeTheFirstWriteOfAnEpoch`).

**Cost.** None measured.

**Tests.** `EnsembleRunnerTest.reportsATransactionThatIsLoggedButNotYetApplied`, `VotingGuardTest.laggingMemberDoesNotVoteWithOneThatHasLostLaterWrites`.

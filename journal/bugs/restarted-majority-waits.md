# A majority that includes a restarted process waits for one more (a documented limit)

Found by an independent test of storage, run by a model. Scripts: `storage-two-crashes-one-return`,
`storage-coordinator-majority-does-not-vote`. Both still fail, because they expect service without the wait.

**How it shows.** Two of three nodes crash and one returns: their unfinished queries get `unavailable` until the other returns or is
replaced. Two of five coordinators are down and a third restarts: it does not vote until a fourth answers.

**Why the wait must stay.** In each case two histories leave the running processes in the same state.

| | First history | Second history |
| --- | --- | --- |
| Bookies A (down), B (restarted), C | Entry *e* was never written | A and B acknowledged *e*, and its row was sent. B returned with a copy of its disk from just before |
| Coordinators A, B (down), C (restarted), D, E | Nothing was committed without D and E | D and E were cut off, and A, B and C elected a leader and committed a write. C returned with a copy from before that election |

A rule that proceeds in the first history also proceeds in the second, where it gives an offset another row or loses a claim. Only a
record outside the restarted process's disk could tell them apart:

| Option | Why not |
| --- | --- |
| The processes that never stopped vouch for the restarted one | They saw the same in both histories |
| The sequence number in the coordinators | It bounds the age of the copy to 500 ms, and a streaming query writes in every such interval |
| Tell the third process before each acknowledgement | That is an ack quorum of three, so any one failure would stop all writes |
| Inode numbers and the boot id | A volume that is rolled back keeps them |
| A record in shared memory, which outlasts the process | It would cover a killed process, but no reboot and no new container. It must be written before every acknowledgement of BookKeeper and ZooKeeper. Not built |

**What was fixed.** The waiting query is no longer deleted ([outages](outage-counts-toward-retention.md)). A long query's log leaves a lost
node after 15 s ([moves](long-query-keeps-ledger-open.md)), if another node can take its copy.

**Tests.** `UndetectedOldDiskTest.waitsForOnlyCopyOfAcknowledgedRecords` and `CoordinatorTest` run the second histories.

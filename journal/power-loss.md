# Power loss and partitions on separate machines

## Problem
SIGKILL keeps the page cache, so the fault tests on one machine cannot show a missing `fsync`. Virtual machines can drop
their unsynced writes.

## Method
Five nodes, three of them with a coordinator, served 5 full-size homepages a second in `live-edits`. The same schedule ran
three times, and `ltq verify` judged each record.

| Second | Fault |
| --- | --- |
| 45 | One node loses power, and starts again after 8 s |
| 80 | A machine with a node and a coordinator is cut off from the other four for 15 s, but reaches pods and clients |
| 115 | The packets of one node to the other four are dropped for 12 s |
| 145 | Another machine with a coordinator is cut off from everything for 12 s |
| 185 | All five lose power, and start again at once |

## Findings
The first four faults never broke a promise. The last one left the cluster down, twice.

1. Two coordinators refused to start: their transaction logs were whole, but their snapshots had 0 bytes. ZooKeeper does
   not sync a snapshot, and does not load a log without one. The nodes also exited after 6 s without a coordinator.
   39 accepted queries never ended. The fix synced the directory after start-up and made nodes wait.
2. That fix was incomplete: one coordinator again had an empty snapshot, and 24 queries never ended. The file had been
   rewritten after the sync, as a new leader does with its latest snapshot. The other two then refused to vote, since
   they could not confirm that their own disks were current. `SyncingSnapshotLog` now makes every snapshot atomic.
3. The third run verified: 913 accepted queries ended, 55 of them after a resume; 213 answers were checked in full, and
   7.5 million pod requests against the limit. Coverage was 99.896%, with 3.3 `pod_rate_limit` entries per query.

## The test
A preloaded library copies a file whenever a process syncs it. After SIGKILL, `VolatileDisk` reverts every file to its last copy;
a truncation counts as durable at once, which produces the empty snapshots. `PowerLossTest` does that to one and to three
coordinators, and `ProcessFaultTest` to three nodes in mid-write. A FUSE file system could also revert directory operations, but
needs a device that containers often lack.

Both cases of `PowerLossTest` fail when `SyncingSnapshotLog` passes on ZooKeeper's own choice of whether to sync. A standalone
coordinator now uses that class too, which made the sync after start-up redundant.

# Expiring results on time

## Problem

A result must be gone five minutes after the end, and not before. Two things kept it longer.

- Only the node that ended a query could tell its age. Elsewhere it stayed readable until its ledger was deleted: up to 50 s
  later, and up to five more minutes whenever the node that timed the ledger restarted or was replaced.
- BookKeeper replaces its journal file and its entry log when they reach 32 MiB. A node with little traffic kept private rows
  in both for as long as that took.

## The age of another node's record

| Option | Outcome |
| --- | --- |
| Compare wall clocks | A clock that jumps by an hour expires everything; `ClockJumpTest` does that |
| Wall clocks, plus a detector of steps | The earlier design. It works only within one process |
| Each ledger's maintainer times its entries | Starts again when the maintainer changes, which a lost node causes |
| A shared monotonic clock | Chosen |

`ClusterClock` is a count in ZooKeeper. Every node reads it once a second, and one that finds it unchanged adds the time for which
it has seen that version, so the cluster writes about once a second. The count can only run slower than real time. A timestamp is
an upper bound of it and a reading is a lower bound, so an age errs only toward keeping a result. It loses the duration of one
write per second, and up to a second whenever a node starts.

An age stood still between two readings of the count, which made it up to a second too low. It now includes the local time since
the last reading. The rest of the error remains: two nodes know the count only to within its write interval. Exact expiry would need
that interval to be zero, and rounding the other way would delete results early. The node that ended a query was believed to be
exact. It was not: once its cached copy had expired, it read the log and took that age. It now remembers the time of each end beyond
retention, and it serves all calls for its queries while it is a member. The error remains only for the queries of a stopped node.

A starting node first rewrites the count unchanged. Otherwise it could stamp a record with a count from before a long outage of
the coordinators, just before another node adds that whole outage.

Every entry carries a timestamp, as a chunk of a slot that no query has. Version 0.1.0 skips such chunks, so the format version
did not change.

## The files of an idle bookie

| Option | Outcome |
| --- | --- |
| Restart the bookie | Interrupts its writers |
| Write filler entries until the files are full | 32 MiB per interval, however little was written |
| Rotate the entry log, checkpoint, and overwrite the journal before the checkpoint | Chosen. It writes each byte once more, and only below about 2 MiB/s |

Plain zeros would lose data. BookKeeper rewrites its checkpoint file in place; after a crash at that moment it replays the
journal from the beginning, and stops at the first zero length. The erased range therefore becomes one padding record.
`RetentionTest` replays such a journal, and searches all files of an idle node for an expired row.

## Whether the heap retains more

In thirty minutes of load, the heap after young collections rose by 0.3 GiB per node. To tell a leak from uncollected garbage, three nodes with
a retention of 15 s served 8 homepages a second, and one took a class histogram, with a full collection, each minute. Other load ran on the machine.

| Minute | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Documents requested from this owner, millions | 1.2 | 2.5 | 3.9 | 5.3 | 6.8 |
| Live heap, MB | 340 | 293 | 318 | 345 | 289 |
| The same without the estimate for running queries | 235 | 228 | 237 | 251 | 236 |

No class grew steadily by more than 800 instances; verified tokens and the bookie's index files did most. At the long run's rate, the
last row would have risen by about 60 MB. Five minutes do not rule out a much slower leak.

## Claims without an index entry

Version 0.1.0 did not list its claims under their ledger, so the clean-up does not find those that exist at the upgrade. Finding them
means listing all claims in one reply, which is what broke the connections to the coordinators, and no later version leaves such a
claim. They stay; their number cannot grow.

## The size of the ledger list

Retention, repair, a bookie's restart and its garbage collector all list the ledgers. ZooKeeper's client closes its connection on a
reply above 1 MB, which is 45,000 ids or 250 node-hours of retention. Nothing would then have deleted a ledger again.

| Option | Outcome |
| --- | --- |
| Refuse a node whose `nodes × retention` is too large | Could refuse a restart, and the count also depends on the query rate |
| A tree of znodes | Needs a migration, which nodes of two versions would run concurrently |
| Raise the log client's `jute.maxbuffer` | Chosen. The server limits only requests, so no stored data or coordinator changes |

`CoordinatorTest` lists 4 MB of names, which never succeeded before. Every node still reads the whole list each second; that load was not measured.

## The coordinators' load

It grows with nodes × retention: up to once a second, each of 60 nodes reads a list of 20 KB at the default retention, and of 750 KB at three hours.
A long list is [now read less often](log-maintenance-cost.md).

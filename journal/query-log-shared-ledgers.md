# Shared ledgers and takeover

## Problem

A ledger per query costs five ZooKeeper transactions, and an earlier evaluation fell behind at 800 a second once deletions
began. Sharing a ledger between the queries of a node removes that load, but creates new problems. A node writes 7-14 MB/s,
so a ledger of 20 s has up to 280 MB, and a takeover cannot scan it. A fence stops every query in the ledger. And a query that
was taken over has records in several ledgers with different lifetimes.

## Finding one query's records

The first two options were rejected on paper.

| Option | Cost of reading 50 records |
| --- | --- |
| Scan from the query's first entry | 35-70 MB for a query of 5 s |
| One pointer to the previous entry | 50 round trips, a third of which first wait for a paused bookie |
| A directory in every entry, and 32 pointers per chunk (chosen) | 4 round trips and 51 entries, as `EntryPackerTest` asserts |

The directory has 4 bytes per query, which is why a ledger is replaced after 1,024 queries. Chunks share an entry only up to
64 KiB, which bounds what a reader fetches in vain. Simultaneous takeovers on a node share entries through a 32 MiB cache.

## A takeover copies the records

The starting design kept a list of ledgers per query. Each ledger's retention would then depend on ledgers of other nodes.
Instead the successor copies the records, about 1 MB, into its own ledger and then stores the claim. The claim always points
to a complete log, a second crash at any step needs no special case, and a ledger is deleted on its own schedule. The loser
of a race has written one unused copy.

One dependency remains: a claim must outlive the query's first ledger, or the id would resolve to the superseded log again.

## Too many claims to list

Every node used to list all claims once a second, to find the expired ones. In an overloaded run of 60 nodes, with 25,000 open
queries and hundreds of removals, that listing began to fail on all nodes within 7 s, and their coordinator connections kept
breaking until the end. The names of about 20,000 claims exceed ZooKeeper's limit of 1 MiB per reply, and the client then closes
the connection. No claim could be deleted any more, so the state was permanent. The run's claims were not counted, but
`RetentionTest` reproduces the failure.

Claims are now found through an index by first ledger, which costs one more write per query that is taken over. They keep their
paths, because nodes of version 0.1.0 must compete for the same node during an upgrade. The few claims from before it are never deleted.

## Fencing as rarely as possible

- An id carries a MAC under a key in the ledger's metadata, so an invented id cannot cause a fence.
- The directory marks closed logs. A query that has ended or was abandoned is read and claimed without a fence.
- A writer avoids its own bookie when three others exist. A local copy would save a third of the network traffic, but the
  writer's crash would take that copy along, and a second crash would then block recovery.

## Takeover time

`LogBenchmark` stops one of three nodes and claims all its running queries at once on one JVM that has never read a ledger.
The stopped node's bookie is in the ensemble. The figure is the time until the last claim is granted. All processes shared one
machine and disk, at a load average of 23-147 on 32 cores. Only the two rows of three runs had 8 cores to themselves.

| Version | Queries | Node | Time |
| --- | --- | --- | --- |
| First | about 50 | paused | 1.3 s, 1.5 s |
| First | 48 | killed | 1.9 s |
| Entry cache, and a bookie read buffer of 32 KiB instead of 512 bytes (not measured apart) | 51 | killed | 1.3 s |
| The same | about 50 | paused | 7.0, 7.0, 7.1, 7.6 s |
| Recovery reads one entry at a time (current) | about 50 | paused | 1.3, 0.8, 1.0 s |
| Current, but without group commit on the writer | about 50 | killed | 1.9, 1.6, 1.6 s |
| Current | 10 | paused | 0.7 s |
| Current, six runs on cores shared at a load average of 95 | about 35 | paused | 1.6-3.0 s |

Two guesses were wrong. `enableParallelRecoveryRead` looked like the remedy for a paused bookie, but the recovery of
BookKeeper 4.18.2 does not consult it. And a recovery batch of 16 entries was meant to save round trips, but a reply for one
entry of a batch suppresses the speculative reads of the others, so recovery waited out the read timeout of 5 s. The first
version had that defect too, and its two runs happened to miss it.

A takeover is always the first use of the read path in a process. How much of the remaining time is class loading and
interpretation was not measured.

# Empty, old and full disks under a bookie

## Problem

BookKeeper's recovery ends a ledger where two of three bookies say that they lack the next entry. A bookie that has lost data
and answers under its old identity can thus truncate acknowledged records, or accept an append from a fenced writer. An
earlier evaluation reproduced both. The same command line must nevertheless restart a node whatever happened to its disk.

## Telling whether a disk is current

| Option | Why not |
| --- | --- |
| BookKeeper's cookies | They refuse to start on an empty disk, and accept an old copy. |
| A new identity on every unclean start | A power loss of the whole cluster would lose everything. |
| A counter of starts, on disk and in ZooKeeper | It misses a copy taken during the last run. |
| A sequence number advanced every 500 ms, on disk and then in ZooKeeper | Chosen. It costs two small syncs and two ZooKeeper writes per second and node. |

A copy from after the last ZooKeeper write still passes; the next section deals with it.

A disk that is not current gets a new bookie id and the next of seven ports. Ports alone fail at the eighth disk, because
BookKeeper's requests do not name the bookie. So the bookie also states its id in a handshake, and the client checks it against
its registry. With that check disabled, `BookieConnectionTest` reads a ledger from an empty bookie without an error.

## Copies that pass as current

Let bookies A and B acknowledge an entry that C never received. B returns with a copy of its disk from just before, and A is
down. B and C then see exactly what they would see if the entry had never been written. No protocol can both proceed in the
second case and be right in the first, unless something outside the three disks knows of every acknowledgement.

| Option | Outcome |
| --- | --- |
| A ZooKeeper write per commit | 1,500 writes a second at 60 nodes, and no appends during an election |
| Compare inode numbers and the boot id | Recognizes `cp`, but not a rolled-back volume |
| Wait for the third bookie, but only for a while | The same wrong answer, later |
| Distrust a restarted bookie until its ledgers close | One crash in the 30 s after a restart would block takeovers on three nodes |
| Distrust only its denials, and only of entries that can predate the restart | Chosen |

`RestartGuard` makes the bookie reply "unknown" instead of "no such entry", which BookKeeper's client already counts as no reply.
Two things end the doubt: a new entry from the writer, since entries are sent in order, or the entry lists of all other bookies.
The lists are read after a fence. Without it, an entry could still wait in the socket of a paused bookie and complete a quorum
with the lost acknowledgement afterwards.

The old disk can have lost two more things. A fence is restored from the ledger's state in ZooKeeper, which changes before any
fence is sent. Copies made by repair are restored by clearing the ledger's `verified` mark. `UndetectedOldDiskTest` has all three cases.

The cost is the same as for [coordinators](coordinator-restart.md): after a crash of everything, unfinished queries wait for the
third bookie or its replacement, where two used to suffice.

## Other defects of the defaults

The first three have a test that was seen to fail with the remedy disabled.

| Defect | Remedy |
| --- | --- |
| The journal is preallocated and has no checksums, so a torn last entry is replayed as data. The ledger then cannot be opened on that bookie, and a crash of all nodes can tear all copies. | The digest of each replayed entry is verified. |
| A fence is deleted with its ledger, so a writer paused beyond retention gets acknowledgements again. | The writer acknowledges only within half the retention period of a metadata read that found the ledger open. |
| TLS starts only at the client's request, so a plaintext client is served. | The handshake refuses a connection without a verified certificate. |
| The reply "read-only" forces an ensemble change even when the other two bookies acknowledge, which fails the ledger on three nodes. | The bookie never sends it. It stops receiving new ledgers below 1 GiB free, and stops on an I/O error. |
| The bookie turns read-only at 95% disk usage, however large the disk. | Limits in bytes. |
| `delayEnsembleChange` leaves gaps on a bookie, and re-replication can neither fill them without a spare bookie nor widen a ledger from two copies to three. | `LedgerRepair` asks each bookie for its entry list and copies what is missing. |

Disabling ensemble changes was rejected after reading the client's source: it then resends to failed bookies without any
back-off, and every failure resends all pending entries.

## Observed

Three node processes wrote 150 records a second each, one of them on a file system of 600 MB. In one run:

| Event | Result |
| --- | --- |
| That file system filled to the last byte for 8 s | Its bookie stopped. All three nodes kept their rate, the slowest append took 72 ms, and no ledger failed. |
| The space freed | The bookie started again. Within 18 s no ledger was under-replicated. |
| ZooKeeper down for 12 s | All nodes kept their rate, new queries included; the slowest append took 52 ms. |
| Afterwards | All 517 ended logs were read with their full record count. |



## Storage engine and metadata

With shared ledgers a bookie holds tens of ledgers, so `SortedLedgerStorage` with an index file per ledger suffices. That
removes RocksDB, a native library of 69 MB, from the distribution. The two engines were not compared for speed.

BookKeeper's metadata goes through the node's Curator client. Its own ZooKeeper client takes TLS settings only from system
properties, and a restarted bookie waits for its old session to expire before it registers.

# Leads from an independent test of the fixes to the query log, run by a model

## What was run

| Scenario | Result |
| --- | --- |
| `storage-move-to-two-copies-stalls-rows` | 2 of 2; control 1 of 1; passes at 6a36ad67 (1 run) |
| `storage-hung-disks-expire-query` | 2 of 2; control 1 of 1 |
| `storage-open-ledger-outage-counts` | 2 of 2; control 1 of 1 |
| Three nodes, retention 30 s: 13 queries of 450-650 documents (some with 300 KB literals) and 124 short ones, through a SIGTERM, a SIGKILL, two pauses and a coordinator outage of 12 s. Each result was read again about 21 s after its end | 1 run, 66 resumes. No row was lost, repeated or changed. One second read got 404 after 33 s; see lead 1 |
| 150 queries that had run for 30-50 s on one node, which then hung | 1 run. All rows exact; first event after 3.1-3.6 s |

Not run: full disks, old coordinator directories, ensembles of coordinators, refused nodes, partitions, the handover of pods, upgrades, more than three nodes.

## Leads, only read or seen once

1. While one node hung, a read that began about 21 s after a query's end was retried until the 30 s of retention had passed. Its ledger probably had two copies (`faults-two-copy-log-blocks-resume`); the client's retries on the hung node may also explain it.
2. In the same run, two queries of the hung executor sent no row for 15.6 s. A log that was moved to two copies probably waits 10 s in recovery too.
3. Other time in which no node is ready also counts toward retention: the import of keys after a restart of all nodes (up to 30 s), and two members whose bookies have `LOW_SPACE` or cannot start for a reason that expiry does not remove.
4. An old directory of the only coordinator, with nodes that keep running: a bookie serves reads until its own node has reconnected and noticed the outdated record, so a resume on another node might read a superseded log.
5. `LocalQueries.retainLoggedQuery` applies the reading node's retention, not the ledger's. After `--retention` is lowered, earlier results get 404 although their ledgers are kept.
6. A restarting node's bookie is now absent during the warm-up of 20 s, which exceeds `absenceTimeout` (15 s). With four or more nodes, every restart should therefore copy all its ledgers to other nodes.
7. A node that has handed over its pods for lack of a route takes them back when the one or two origins that it probes go down for everyone, and lists working pods as failed until the next handover.

## Outcomes

| Lead | Outcome |
| --- | --- |
| 1, 2 | Consistent with [the wait on two copies](../bugs/two-copy-log-blocks-resume.md), which is fixed. That run was not repeated |
| 3 | [Fixed](../bugs/open-ledger-outage-counts.md) for the import of keys, and [for a full disk beside a missing node](../bugs/low-disk-and-crash-expire-query.md). Also [for two full disks](../bugs/full-disks-expire-query.md) |
| 4 | Not shown in 4 runs with three nodes and a client that resumed continuously: it got 503 and then 404. In the run whose log was read, the node deleted the ledgers 0.8 s after it had reconnected. Nothing rules out a read in that time |
| 5 | Shown and [fixed](../bugs/options-of-other-nodes.md) |
| 6 | True by reading, and no loss: a copy leaves the metadata only after its replacement is complete. It costs at most 8 MiB/s per node |

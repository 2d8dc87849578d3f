# The cost of log maintenance in a large cluster

## Problem

240 idle nodes used 229 cores, of which the thread `log-retention` took 55. Once a second, each node listed all ledgers,
21 per member, and chose the maintainer of each. That choice built the member list again, and tested each registration
by a linear search of the view: cubic time per node. Since the cluster clock advances by at most 3 s per pass, a pass
of 9 s at 600 members would also have slowed retention, and so added ledgers.

Smaller terms grew too. Every node decoded all registrations twice a second, its bookie's collector listed all ledgers
every 5 s, and the expiry of idempotency keys did so every 10 s.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Cache the member set, and nothing else | Leaves 21 N names per second and node, and 173 MB/s at the coordinators for 600 nodes (computed) |
| Group the ledgers' znodes by writer or by hash | Constant cost, but stored metadata would need a migration, and a query id names only the ledger |
| Each writer maintains its own ledgers | A second mechanism is still needed for those of departed writers |
| A watch on the list | It fires on every rotation, 80 times a second at 600 nodes, and each event needs the whole list again |
| **List less often the longer the list is, and at once when the members change** | No format changes. A node lists 1,000 ids a second on average, whatever the cluster's size |

A late listing delays only the maintenance of a ledger whose writer and bookies all still run: any failure changes the
members or their registrations. At 600 members the interval is 13 s, and a ledger is open for at least 15 s anyway.
The assigned ledgers are still read every second, now in one multi-read instead of 21 calls.

Rendezvous hashing stayed, because the absence timers restart when a ledger changes its maintainer. A node only asks
whether it scores highest, which the first higher score answers: about ln N hashes per ledger.

The collector first seemed able to use the stale list, since it verifies each deletion against the metadata. Its source
shows otherwise: it also deletes an existing ledger that is missing from the list if the bookie is not in its ensemble,
which is the state of a repair's target during the copy. It now gets the existing ones among the bookie's own ledgers.

## Measured

`MaintenanceBenchmark` runs one log store and one coordinator in a JVM on one core (JDK 25, a busy shared machine). The
other members are registrations with 21 closed ledgers each. CPU time in ms per second, over 30 s after a warm-up of 20 s:

| Members | `log-retention` before | After | The log's other threads before | After |
| --- | --- | --- | --- | --- |
| 60 | 24.6 | 2.8 | 19.6 | 16.8 |
| 240 | 366 | 2.0 | 22.4 | 13.4 |
| 600 | 877 | 2.4 | 24.0 | 15.5 |

The old pass saturated the core at 600 members. The changes were measured only together. The benchmark's bookie
stores nothing, so it does not show the collector's reads, about 63 ledgers in one call every 5 s.

## What still grows

- A change of the members makes every node list all ledgers once: 290 KB at 600 members.
- A bookie that starts or drains reads the metadata of all ledgers, and so does `ltq cluster status`. That now takes one
  call per 100 ledgers instead of one each.
- Every node compares the cached registrations by identity twice a second.

# Idempotency keys

## Problem

A client that gets no answer to `POST /v1/queries` must send it again, and the whole traversal then ran twice. With a key, any node must find
the first query, also after a crash. Both clients send a key, so the common case is a *new* key: every query has to establish that nobody has
seen its key, at 400 to 1,000 queries a second, without the coordinators and without delaying its first row.

A query's id locates its log, but a key cannot: the client chooses it before any ledger is known. So something must map keys to ids.

## Options

They were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| A coordinator node per key | A synced quorum write on every query's path, and 120,000 nodes at 400/s |
| Each node publishes a batch of keys at the coordinators every second | Keys of the last second are lost in a crash, and those are the ones that are retried. 60 nodes would read 3,600 batches a second |
| Run each query on the node that its key hashes to | Overrides load balancing, and that node's crash loses its keys |
| Keep keys in the ledgers, and read a crashed node's ledgers | Durable for free, but the successor must read five minutes of them before it can call any key new. New queries would wait during every failover |
| Send every key to every node | Lookups are local, but two simultaneous requests both find nothing |
| Three *registrars* per key, by rendezvous hashing | Chosen. One round trip, three small messages, and no load that grows with the cluster |

The registrars can be this simple because a binding is only a pointer. The log says whether the query exists, whose it is and what its body was.
A stale binding is detected by `query_not_found` and replaced. A lost one costs a second traversal of a read-only query, never a wrong answer.

## Decisions

**When to bind.** After admission and compilation, so that a refusal binds nothing, and before the first fetch. Binding beside the first fetch
would hide even the round trip, but each repetition would then spend permits of the user's own pod.

**The id is known before the query is.** A simultaneous request learns the id from the registrars while its executor is still starting it. The
directory would have taken that for an abandoned log of its own node, and fenced the ledger of all its queries. A lookup now waits for a start in progress.

**Majority, then age.** Two of three agreeing replies decide, so a paused registrar delays nothing. With a three-way split, or one registrar down and one
empty, there is no majority and the oldest proposal wins. A single deciding registrar with two backups was simpler, but answers "new" whenever it has just joined.
The winner is written back over the losers, which would otherwise win after one crash.

**Fewer than two replies are 503.** Starting the query anyway would keep availability, but silently break the promise in just the faults that it is for.

**A file per minute, not synced.** Memory alone would lose every key when all nodes restart, and on a one-node cluster in any crash, while the queries survive.
The page cache outlives a process, and two registrars rarely lose power together. No reply waits for the disk.

**A repetition never gets `busy`.** So a request with a key is authenticated and looked up before it is refused. One without a key is still refused before either.

## Measured

Three local nodes on a machine that others used heavily, so this is only a guide. One client alternated 500 requests with a new key and 500 without, for one cached document.

| Time to the first row | Median | p90 | p99 |
| --- | --- | --- | --- |
| No key | 29.8 ms | 30.6 ms | 33.1 ms |
| A new key | 29.6 ms | 30.4 ms | 33.9 ms |

The run does not resolve the round trip itself, probably because the first row waits for a paced commit either way. It was not measured on separate machines or under load.

## Limits

A second query can start if two of a key's three registrars lack its binding: after a power loss of both, after eviction from a full table, or in the tenth of a second
between two nodes joining together and the handover. A key lasts for `timeoutMs`, the retention period and two minutes, so it can expire before a query that was resumed much later.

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
would hide even the round trip, but each repetition would then spend permits of the user's own pod. It was [added later](fixed-cost-per-query.md#fetching-during-the-ballot) for keys that their client declares new.

**The id is known before the query is.** A simultaneous request learns the id from the registrars while its executor is still starting it. The
directory would have taken that for an abandoned log of its own node, and fenced the ledger of all its queries. A lookup now waits for a start in progress.

**Majority, then age.** Two of three agreeing replies decide, so a paused registrar delays nothing. Without
a majority the oldest binding wins, but a proposal never wins that way while a vote is missing. A single deciding registrar with two backups was simpler, but answers "new" whenever it has just joined.
The winner is also sent to the registrars that named another.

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

## Catching up

The first design pushed bindings to their new registrars and let those vote at once. Two that joined together outvoted the one with the
binding, and the handover never replaced what they had stored; see [the independent check](independent-check.md#feeds-keys-and-sign-in).

| Option; only the last was built | Assessment |
| --- | --- |
| A new node abstains for a fixed time | Too short for a large table, and an outage of that length in every cold cluster |
| It abstains on proofs older than its start | Keys have no age, and a proof's `iat` may lie two minutes ahead |
| Ask every member during a change | A dead member blocks all keys until its removal |
| **A registrar imports from every member, and abstains on the keys that it gained until then** | The receiver knows what it lacks. A join costs the others no abstention |

A source answers an import only with the importer's member list, and votes only with the proposer's registrars, so a former majority cannot bind
a key afterwards. The forward port now opens before the join completes: a joining node had been a silent registrar for 5 s.

**Several bindings per key.** An import must merge a restarted node's stale binding with its successor, and a race's loser with its winner. "Older wins" is wrong
for the first and "newer wins" for the second. So a registrar keeps both, and only a lookup in the log removes one. That also rules out the late vote that
restored a stale binding. It exposed a retry loop: a call forwarded to a stale query's node got 503 for 3 s, since the first node never asked the registrars again.

**Absent registrars.** After a restart of all nodes, the first ones have caught up with each other and still lack most keys. So each stores its member list. A key
whose three former registrars are absent waits up to 30 s, and a proof is refused if it is older than the absence of two. For keys, two would be safer too, but would refuse half of
all new keys for 30 s when two of four nodes fail, and a quarter when one of three zones does. With three it is 4% for the zone. These shares are computed.

**The third copy.** A throwaway check ran four nodes on four cores of a busy machine, with about 80 calls a second, half of them repeated keys or proofs. It killed
two nodes three times, once emptying their keys, and then all four. One of 848 reused proofs, one of 688 repeated keys and one of 439 other bodies still passed. The journals showed
that a starting node had missed proposals after its import, for good. The emptied pair probably had the only copies of those three. A proposer now resends the winner to a registrar that did not vote, for 10 s.
The next run had no wrong answer among 817, 619 and 359. That is weak evidence: at half the rate and without a warm-up, the old design passed too. `IdempotencyTest` and `DpopSignInTest` have the
deterministic cases. While nodes started on those saturated cores, 543 calls still got 503 from the registrars.

## Ready without keys

In [the check at 96c32bf](independent-check.md#at-96c32bf), two of four nodes restarted, and the other two were killed as soon as those were ready. Keys then ran twice, for four reasons.

1. Readiness ignored the import. It now needs the first catch-up since the node last joined. A source that a member still awaits is not safe to stop.
2. The departure of its sources ended a catch-up. The stored list of four showed only two absent registrars, although those two had been the whole cluster.
3. A cold node imported seconds before its forward port opened, and missed the proposals between. Only the run with real processes showed this. The import now starts after the port is bound.
4. An overloaded node answered `busy` if its lookup of the key was undecided. It now repeats the ballot, and then answers `unavailable`.

| Option for the second; only the last was built | Assessment |
| --- | --- |
| A registrar that lost a source abstains on every key | Two of three nodes refuse all keys for 30 s although one has them, and in a larger cluster it is outvoted |
| The same, and all others abstain with it | One crash during one join stops all keys of 60 nodes |
| Trust any source that has caught up | That source has only its own share |
| **A registrar that missed a source counts as absent, and says so in its pages** | The rule of three absent registrars then selects the keys |

Absence must be transitive: in the first version, a joining node reported before it had learned its source's gap, and two others outvoted it.
The price is a restart of all nodes, which looks the same: every key waits until the last former member is back, or for 30 s.

A throwaway check ran four nodes without a warm-up on six cores of a busy machine, with 40 calls a second. Each run replaced one pair by the other ten times. It killed the old pair
six times at the new one's readiness and twice up to 8 s later, once before its start, and once paused it during the start. The totals count responses other than 503.

| Version | Repeated keys that got another query | Other bodies accepted | Reused proofs accepted | New keys that got 503 |
| --- | --- | --- | --- | --- |
| Before | 66 of 1,489 | 25 of 733 | 17 of 972 | 32% |
| Without the third fix | 5 of 1,243, with two keys | 0 of 625 | 0 of 967 | 48% |
| All fixes | 0 of 1,356 | 0 of 673 | 0 of 947 | 48% |
| All fixes, twelve kills at readiness | 0 of 1,729 | 0 of 885 | 0 of 1,338 | 39% |

The import delayed readiness by up to 6 s on those saturated cores.

**Resumes.** Three seconds after all four nodes were ready again, each of the 7,506 recorded queries was resumed. All ended at the first attempt, before the fixes too.
A log that two nodes wrote alone is unreadable while both are down, and restarted nodes recover an unclosed ledger only once all its holders run. That probably explains the client that waited 90 s in the check.

## Limits

[The guarantees](../docs/guarantees.md#keys-and-proofs) state them. The journal is not synced, because a sync would delay the appends behind it, which a crash then loses.
Waiting for the third registrar's reply would cover two crashes beside a stalled third node, but put every paused node on the path of new queries.
A key lasts for `timeoutMs`, the retention period and five minutes, so it can expire before a query that was resumed much later.

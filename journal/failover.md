# Failing over a node's pods

## Problem

A killed or paused node may add at most 5 s to the running queries, with a goal of 2 s. Every query has requests at
every node, and 5% of pods never answer, so a query pays the failover time plus up to 3 s for a timeout that starts
again. The failover therefore has 2 s. **The target is missed**: the slowest query of a run loses 5 to 8 s.

The next two sections describe version 0.1.0. [Permits in stages](#permits-in-stages) replaced its wait and its standby node.

## Failover time

A successor waits for the old lease, the arrival bound of 500 ms and the 1 s window. Two changes shorten that:

- The wait counts from the last renewal, not from the removal. The remover writes the silence that it observed into the
  view, in a transaction that checks the heartbeat's version. Detection then costs nothing while it is under 2 s.
- The lease is separate from the removal timeout. A lapsed lease only pauses sending until the next renewal, so it can be
  short, while a removal stays cautious.

Time until every pod is served again, in seconds: mean and range of 50 seeds, five nodes on the simulated clock.

| Setting | Killed | Paused |
| --- | --- | --- |
| Lease 1,500 ms | 3.26 (2.93 to 3.62) | 3.22 (2.93 to 3.58) |
| Lease 500 ms | 2.08 (1.93 to 2.27) | 2.07 (1.93 to 2.17) |
| Lease 500 ms, 3 standby permits | 0.50 (0.28 to 0.68) | 1.52 (1.31 to 1.70) |

The first row began at 3.91 s for a kill: the rule for partitions fired before the lease had expired, and it must assume
a fresh lease. It now waits for two lease durations.

The lease is not shorter because a collection pause of 350 ms just fits: a renewal leaves at least 370 ms.

## Standby permits against waiting

Four node processes and three coordinators on one shared, busy machine; 5 homepages a second of about 580 documents. Each
run killed a node, restarted it, paused another for 8 s, and then paused (no standby) or killed (standby) the coordinators'
leader. In the first run the killed node was removed after 0.53 s and the paused one after 1.45 s. Added time in seconds,
median and maximum of the 16 to 26 queries running at each fault:

| Setting | Kill | Pause | Leader |
| --- | --- | --- | --- |
| No standby | 3.4, 5.4 | 2.8, 6.9 | 0.0, 1.2 |
| 3 standby permits, before the fix below | 3.1, 5.0 | 3.1, 17.2 | 0.0, 7.8 |
| No standby | 1.9, 6.3 | 2.3, 5.2 | -0.3, 1.0 |
| 3 standby permits, before the fix below | 2.9, 5.7 | 2.7, 4.8 | -0.2, 6.7 |
| No standby | 3.1, 5.6 | 2.7, 6.3 | -0.3, 1.1 |
| 3 standby permits | 2.7, 5.8 | 2.8, 5.9 | -0.1, 0.6 |

The 17 s were a bug. After a join the former owner became the standby, kept its queue and drained it with three permits.
A node now offers its fetcher permits only for shards that it owns.

Four more runs, one without standby and three with, coincided with other work that starved the processes: leases lapsed
3 to 15 times per node, the maxima reached 25 s, and in one run two healthy nodes were removed and rejoined. That run also
listed three working documents as `pod_unavailable`. The pod limit held in all ten runs, and the other nine verified.

The expectation was that standby permits would gain the 1.6 s that the simulation shows. They gain nothing measurable.
The likely reason is that a request to a stalled pod occupies its permit for 4.5 s, so any visit of more than three
requests waits for the full handover anyway. They would cost every pod 30% of its rate, so they are off by default.

## Permits in stages

An arrival bound of 500 ms [broke the pod limit](pod-permits.md#delayed-requests-of-a-former-owner). With 3 s, waiting takes 4.8 s.
Standby permits now limit the owner's unanswered requests instead of its rate, and go to whichever node succeeds it. Three
related changes were not measured alone:

- While the first three requests to a pod are unanswered, its queue does not use the later permits. A stalled pod thus costs
  one timeout instead of two.
- The lease is 800 ms. Sixty simulated nodes that each stall for 500 ms every 2 s keep it, and renewals fall from 8 to 5 a second.
- A killed node is removed after three missed renewals, before its lease ends.

Six node processes with `--shards-per-origin 8` on 8 reserved cores, the machine's other cores busy; 6 homepages a second of about
860 documents. Each run paused one node for 8 s and killed another. Alternating runs, three with standby permits and two
without. End minus floor in seconds, as median, p90 and maximum, for the queries running at the fault:

| Queries | Standby permits | Kill | Pause |
| --- | --- | --- | --- |
| On other nodes (41 to 83) | 0 | 5.0, 6.8, 8.6 | 4.9, 6.3, 7.8 |
| | 3 | 2.5, 4.0, 6.0 | 2.2, 4.2, 5.2 |
| Resumed (8 to 14) | 0 | 6.4, 8.3, 10.9 | 7.4, 8.6, 8.6 |
| | 3 | 4.6, 8.2, 8.2 | 4.5, 6.9, 6.9 |

One earlier run of version 0.1.0, without origin shards, gave 2.3, 3.7, 3.8 for a kill and 3.0, 4.7, 4.9 for a pause on other
nodes, and at most 5.5 for resumed queries. So the stages keep the median under the longer bound, but the slowest queries
are slower. One run with 5 standby permits had medians 0.2 s lower than with 3, which is within the noise.

With origin shards, a lost node of 60 also displaces 10 to 21 of 512 shards between live nodes. Mean seconds from the fault to
the first and to the later permits, for 10 seeds on the simulated clock:

| Shards | Kill | Pause |
| --- | --- | --- |
| Of the lost node | 2.0, 5.0 | 2.0, 5.0 |
| Displaced, and served until the removal | 2.0, 5.0 | 3.1, 6.1 |

Keeping the lost node in the assignment would avoid the displacement. That was not built: it gains time only after a pause, and
nodes of version 0.1.0 would compute other owners.

## Standby permits half a lease earlier

A lease lasts 800 ms so that it survives a stall, but a healthy node renews it every 200 ms. A node now uses its three standby permits only in the
first half of each lease. Any second that begins later holds at most seven of its arrivals: either the last of them was written under the limit
of seven permits, or all were in transit together. The successor's first permits thus come 1.4 s after the last renewal instead of 1.8 s. After a
pause they wait for the removal, at 1.5 s. On the simulated clock, one seed gave 1.49 s from either fault. Runs with six real nodes on six
cores were saturated before the fault, and show nothing about the added time.

## What 3 s at p99 would take

A model replayed reference homepages on an infinitely fast engine without a cache, and lost one of 60 owners at a random moment of each: 1,000
queries on other nodes and 200 resumed ones, weighted 59 to 1. It has no collisions between queries, so a cluster does worse.

| Variant | Added time at p99, s |
| --- | --- |
| First permits after 2.0 s | 4.5 |
| After 1.7 s | 4.2 |
| After 1.1 s, the limit of any lease | 3.6 |
| After 1.8 s, and the results of the lost node's own pods survive for its queries | 4.15 |
| After 1.8 s, and a stalled request gets only the rest of its timeout | 3.3 after a kill, 3.5 after a pause |
| After 1.8 s, and a request older than 0.5 s is repeated under its own permit after 0.1 s | 2.9 |
| The same after 0.6 s, the soonest that a pause differs from a stall | 3.35 |

A homepage has about two requests to stalled pods at each node, so the p99 is the time until they are sent again plus 2.5 s. Neither way around that was built:

- The rest of a timeout cannot tell a stalled pod from a slow document. One of 2.3 s that had been open for 1 s would be listed as `timeout`,
  which blames the pod for the engine's fault. The model's row leaves that out.
- An overdue request's permit could be lent to its executor, which would repeat the request before the owner's lease ends. That reaches 3 s only for
  a kill and only in the model, and adds senders that the successor's held-back permit does not cover.

## Measured in the cluster simulation

`FailoverBenchmark`, in the system tests, runs the real nodes against the reference world on the simulated clock, with and without a fault, and compares
the ends of the same queries. With the arguments `6 10 12 4 2 KILL PAUSE`, six nodes serve 10 homepages a second of 880 documents over HTTP/2, so a lost node has
the share of a query that one of 60 has of a full homepage. CPU time is nearly free, the hub is left out, and the last timeout of a small homepage has less slack.
Added seconds as median / p90 / p99, for four seeds: about 175 queries on other nodes and 30 resumed ones, so each p99 is nearly a maximum.

| Variant | Kill, others | Kill, resumed | Pause, others | Pause, resumed |
| --- | --- | --- | --- | --- |
| Current | 2.0 / 3.8 / 4.6 | 2.9 / 4.6 / 5.3 | 2.2 / 4.1 / 4.7 | 3.3 / 4.9 / 6.3 |
| Without the wait for [a paused server](permit-handover.md#a-paused-server) | 2.0 / 3.8 / 4.5 | 3.2 / 4.9 / 5.7 | | |
| Unsafe, as a bound: no 1 s window, and removal after 0.8 s | 1.3 / 3.0 / 3.5 | 2.4 / 4.6 / 5.4 | 1.5 / 3.3 / 3.8 | 2.7 / 4.7 / 6.2 |

So **3 s is missed, and tuning the lease cannot reach it**. A true `timeout` needs one observer that has waited for 3 s. If that observer is lost, the added time
is the age of its request plus the time until another node sends it. The second request must therefore start within 3 s of the first. These designs were compared on paper:

| Design | Verdict |
| --- | --- |
| Add up the silences that both owners saw, with or without a probe of another document | Dishonest: a pod that always needs 2.3 s would fail because of the engine's fault |
| The owner tells the executor that the pod has recently timed out, and the loss of the owner then gives `pod_unavailable` | Honest, but it covers neither a pod without another recent visitor nor a slow document |
| A standby node always repeats requests that are older than 1.3 s | Meets the target for queries on other nodes. It costs about 2% more requests at all times, on unbatched connections, and most go to failing pods |
| The owner borrows its 8th to 10th permit from the standby, per pod. Executors turn to the standby after 0.3 s of silence | About 3 s by the rows above, and no loss of rate. The best candidate, but a second lease protocol on the path of every burst |

None was built; [a second sender](second-sender.md) was, later, and then deleted. Half of the resumed queries lose over 3 s too, which at 60 nodes is nearly the whole 1% that the target allows.

## An election

No node has a lease during an election. Each then took an unanswered HTTP/1.1 request for a possible victim of its own network, and repeated it after its timeout. It now
does so only if a peer is silent or slow too. With the coordinators unreachable for 4 s (`6 10 12 2 1 ELECTION`, 116 queries), the added time fell from
4.3 / 5.9 / 6.3 s to 0.0 / 4.0 / 5.2 s. HTTP/2 never had the repetition: 0.1 / 4.1 / 5.0 s. Why the tail exceeds the outage was not established.

The guess for the 7.8 s on 60 machines was that all nodes reconnect to all coordinators at once. To test it, one JVM on three cores ran the memberships of many nodes over TLS,
and the leader of three coordinator processes was killed. Other load ran on the machine.

| Memberships | Reconnection | New leader, s | Leases back, median / maximum, s |
| --- | --- | --- | --- |
| 30 | All sessions at once (current) | 0.7 | 1.1 / 1.4 |
| 36, two runs | The same | 0.9; 0.8 | 2.3 / 3.0; 2.9 / 7.5 |
| 36, two runs | One attempt at a time, and spare sessions 2 s later | 1.2; 1.2 | 2.5 / 3.1; 2.6 / 3.2 |
| 60, two runs | All at once | 1.2; 1.4 | Over 7 |

Reconnecting does take longer than the election, but the clients' shared cores exaggerate that, and pacing showed no clear gain. It was not kept.

## What is left

The slowest queries were mostly those that ran on the lost node, a quarter of all here and 1.7% at 60 nodes. They traverse
again from the seed, which no failover time can bring under 5 s for a query that had nearly ended.

For the others, the second timeout remains. Giving a re-sent request only the rest of its timeout was rejected: a slow
but working pod would be reported as failed because of a fault of the engine. Duplicating every request older than 1 s at
a standby would remove the second timeout, at the price of standby permits. That was not built.

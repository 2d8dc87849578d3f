# What a planned handover costs

## Problem
On 60 nodes at 400 homepages a second, shards moved every 6-10 s. Each move gave every running query about 2 s of `cluster` delay, against 0.05 s between moves. The aim is that 99% of the queries get no extension without a fault.
**That aim is still missed while shards move.**

The same time series shows two different things. Around moves that rerouted 3,000-10,000 requests, the mean end often stayed at 6.1-6.4 s, so most of that delay was only counted. After moves of 86,000 and 105,000 it rose to 8.2 s.

## Causes
[A handover](failover-backlog.md#a-handover-in-two-stages) has 3 s with ten permits and three in transit, and then about 2.3 s with five permits, half at each owner. Every queue at a moved pod was fault-delayed for all that time.

| Cause | Kind | Change |
| --- | --- | --- |
| A fault-delayed queue holds its requests while the pod's first three are unanswered, to spare a stalled pod a second timeout. The former owner did so too, and then passed them on, so that their timeout began seconds late | Real | Only a new owner waits |
| Background requests that waited for the pacer, with permits to spare | Counted | Not counted |
| In the first stage, requests that waited for the pod's ten permits | Counted | Only the wait for the transit limit counts |
| A returned request counted all its time at the former owner, although a background request's turn follows from its query's age | Counted | Not counted for those |

## Measurements
The changes were measured together. Only the first alters when a request is sent.

`FailoverBenchmark 4 4 25 4 2 DRAIN DIRECT_ORIGINS` moves a quarter of the pods on the simulated clock. Added seconds for 434 queries of 1,790 documents, as median / p90 / p99 / maximum:

| | 90% of rows | End | Documents read, against the control |
| --- | --- | --- | --- |
| Before | 0 / 0.1 / 0.69 / 0.7 | 0 / 0.5 / 1.70 / 2.2 | 99.981% |
| After | 0 / 0.1 / 0.69 / 0.7 | 0 / 0.2 / 0.70 / 1.2 | 99.975% |

With [five real nodes](lease-lapses.md#what-a-lapse-costs), one was drained. In one pair of runs, of the 145 sessions that ended in the next 22 s:

| | Extended | Mean fault delay, ms | Mean of each second's median end, ms |
| --- | --- | --- | --- |
| Before | 88 | 1,760 | 5,251 |
| After | 83 | 1,318 | 5,119 |

Before these changes and without a move or a stop, none of 162 sessions was extended, nor any of 161 while one node was stopped for 300 ms every 5 s.

## What remains
A visit of over five documents waits a second while the permits are split, and a homepage has one at almost any moved share. At a stalled pod, the new owner's wait for the first timeouts counts too, although the query would have waited as long.

| Option | Verdict |
| --- | --- |
| The former owner sends the new one each pod's used permits, so that an idle pod has all ten at once | Not built. It is the only way to remove the wait. It needs a snapshot on every network loop, a frame, and rules for chains of owners, undiscovered storages and paused servers. [A model](failover-backlog.md#a-handover-in-two-stages) gave it the same p99 as the stages |
| Say which shards are idle in the heartbeat | A shard has about 30 requests a second, so none is |
| Count no planned handover | A query with a short `timeoutMs` would lose documents to the balancing |
| Extend a deadline only by the delay on the chains of the documents that are still open | Not built. It would also end the extensions for a slow peer that a query no longer waits for, which at 240 nodes cover almost its whole duration. Every source of delay would have to name its requests |

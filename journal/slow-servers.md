# A slow server's backlog

## Problem
On [sixty machines](where-the-time-goes-median-admission.md#why-the-last-ones-were-last), four of 64 origins had a standing backlog, and the median end went from 6 to 11 s.
Every query reads every origin, so one slow server sets the pace of all. Its backlog waited in three places, of which none was good:

| Where | Consequence |
| --- | --- |
| The socket buffers, up to 8,192 requests for each connection | Foreground requests wait behind them |
| The pool | Each holds a permit, so a popular pod's rate falls below its demand |
| Both, until the deadline | The excess is lost anyway, but only after every query has waited for it |

A server with a stream limit, such as nginx, got more connections as it fell behind, each with its own window, and so had no limit at all.

## Design
1. **A window by delay** (`SendWindow`, `PoolQuota`). A pool's unconfirmed requests are limited so that a confirmation takes about 100 ms beyond two round trips. The window starts at its maximum,
   halves or doubles at most once per round trip, and closes as soon as a request is late. Foreground requests ignore it.
2. **The backlog waits in the pods' queues** (`ServerBacklog`), without permits. The server's turn goes to the pod with the oldest query's request; batch queries and prefetches come last.
   A refresh counts as a new query. While there is a backlog, nothing is promoted at its pods.
3. **A sustained excess was skipped** (`ServerOverload`, in 58916927), as it is [at a saturated pod](permit-order.md). That needed four users' queries, which began 5 s or more after the first overdue request.
   It [was removed](#the-skipping-was-removed).

[The earlier overload control](http-congestion.md#overload-control-was-removed) judged response times, and mistook slow pods for an overloaded server. This one judges only how soon the server's
process reads, which a PING shows whatever the pods do.

| Option | Verdict |
| --- | --- |
| A window for each connection | Built first. `SlowServerTest`'s server allows 100 streams, and foreground requests took 1.3 s there; with one window for the pool, under 0.6 s |
| Relearning the path's delay after a second of late confirmations | Rejected on paper. The pool with the lowest target is always late, so competing pools raise each other's targets without bound |
| An additive term for fairness between nodes | Rejected on paper. A delay that is no queue would then hold the window at a few times that term |
| **The kernel's round-trip time, and a target that grows by a twelfth of the wait** | Built. It follows a slower path, and favors the node with the longest backlog |
| Holding requests before they are queued at their pod | Rejected on paper. They would be neither coalesced nor promoted by a foreground waiter |
| Dropping refreshes first | Not built. They are at most 2.5% of the demand, and each saves a foreground request |
| Skipping only after documents have been lost to the deadline | Rejected on paper. The end is at the deadline long before that, because stalled pods add 3 s |

## Measurements
`benchmarks/providers/run --nodes 3 --direct --rate 2`: three nodes, 16 origins with an event loop each, of which the first is slowed. `overloaded` reads 744 requests a second, where the demand is
about 900. `pausing` reads 1,400 and stops for 600 ms in every 3 s. Both builds ran at the same time on the same cores, with the same queries, on a machine whose load average was 60-100.
Each row is one run. Coverage is that of 7-10 manifests. No pod received more than 10 requests in a second.

| Case | Build | End: median, s | p99 ratio: first result | 90% of rows | Coverage |
| --- | --- | --- | --- | --- | --- |
| Healthy, 45 s | Before | 6.28 | 1.83 | 1.71 | 100.00% |
| | Window for each connection | 6.13 | 2.08 | 1.64 | 100.00% |
| `pausing`, 45 s | Before | 6.22 | 1.66 | 1.92 | 100.00% |
| | Window for each connection | 6.11 | 1.42 | 1.46 | 100.00% |
| `overloaded`, 45 s | Before | 9.29 | 5.22 | 5.16 | 99.87% |
| | Window for each connection | **6.35** | 1.32 | 1.62 | **99.61%** |
| `overloaded`, 100 s | Before | 10.13 | 13.0 | 6.35 | 95.5% |
| | As built | **6.34** | 2.85 | 1.81 | 98.3% |
| Healthy and cold, 100 s | Before | 6.67 | 5.33 | 3.27 | 100.00% |
| | As built | 6.54 | 5.12 | **4.26** | **99.85%** |

- **A short overload now loses more documents,** since a backlog up to the deadline absorbs some seconds of excess. A long one loses fewer, probably because the lost documents are no longer those that many links follow.
- The last row's cluster rerouted 12,800 requests against 4,700, and its end's p99 was 17 s against 12 s. The cause was not found. Nothing was skipped for a server. In another cold pair, that p99 was 22 s against 24 s.
- An earlier, unpaired run of `pausing` skipped 0.26% of the documents as `pod_rate_limit`, with the window for each connection. The counter that tells a server's excess from a pod's did not exist yet.
- A frozen provider still costs nothing: one node at one homepage a second ended at 6.16 and 6.09 s, against 6.14 s without it.
- The three parts were measured only together. The CPU time per document did not differ in the healthy pairs.

## The skipping was removed
It bought time with coverage, and needed an exception to promise 5. On [sixty machines](where-the-time-goes-shared-threads.md#why-the-last-ones-were-last) it was nearly all of the lost coverage.
A request now waits for its server until its query's deadline, as in 0.3.0. The window and the backlog's order remain.

The method is as above, with df5edb0a as the build that skips, at a load average of 80-115. Each row is one run.

| Case | Skipping | End: median and p99, s | p99 ratio: first result | 90% of rows | Coverage |
| --- | --- | --- | --- | --- | --- |
| Healthy and cold, 45 s | With | 9.09, 15.1 | 9.82 | 5.47 | 99.996% |
| | Without | 8.03, 16.4 | 8.89 | 4.90 | 99.993% |
| Healthy, 45 s | With | 6.08, 7.5 | 1.47 | 1.53 | 100% |
| | Without | 6.08, 8.9 | 1.95 | 1.60 | 100% |
| `pausing`, 45 s | With | 6.12, 8.1 | 1.20 | 1.54 | 99.990% |
| | Without | 6.13, 8.2 | 1.27 | 1.53 | 99.997% |
| `overloaded`, 45 s | With | 6.27, 8.7 | 1.49 | 1.65 | **99.54%** |
| | Without | **6.70,** 8.7 | 1.36 | 1.62 | **99.997%** |
| `overloaded`, 100 s | With | **6.13,** 10.1 | 1.99 | 1.73 | 98.7% |
| | Without | **10.05,** 10.2 | 2.54 | 1.97 | 98.5% |

- Skipping took effect only in `overloaded`, so the other rows show the noise between two equal builds.
- Under the short overload it gave up 40 documents per query for 0.43 s of the median end. First results and rows were no later without it.
- **Under the long one, the median query now ends at its deadline,** and the excess is lost anyway: 75 documents per query as `deadline`, against 103 as `pod_rate_limit`.
  Over all 206 queries, each read 8,118 documents against 8,091; the coverage of eight manifests points the other way.

## Whether ltq limited those origins
At this scale it does not: before the change, too, a server with a fifth to spare caught up after each pause of 600 ms, and only one below its demand had a standing backlog.
On sixty machines, the busiest simulator loop ran for 61% of the time while its machine lost 0.7-1.05 cores. A host takes time only from a core that has work, so that loop may well have been saturated. That is an inference;
nothing here ran at 38,000 requests a second for one origin.

## What remains
- A server that reads promptly and queues inside, such as a proxy, and any HTTP/1.1 server, show their backlog only by response times. They have no quota.
- A server that is silent for a second gets up to 8,192 requests, as before, so that their timeouts run.
- A pause still costs each pod the permits of that time. A pod near its limit needs many seconds to make that up.
- A node with few origins can find most of them slow, and then reports a widespread backlog to admission.

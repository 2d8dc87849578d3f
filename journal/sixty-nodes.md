# From the baseline to sixty nodes

Current figures and the hardware are in [docs/performance.md](../docs/performance.md).

## The baseline
Commit 2bf3182, tagged `baseline`, is the first on which `ltq demo` and `ltq bench` ran end to end. On six machines, offered 40
homepages a second, it served 28.4 at 62 µs of CPU per document and refused the rest. Its ratios to the floor, as median / p99, were
1.62 / 5.80 for the first result, 2.14 / 4.21 for 90% of the rows, and 1.27 / 1.98 for the end.

## Roofline
400 homepages a second are 57,000 documents a second on each node: 70 µs each on four cores. The plan was to spend 25.

| Work per document | Estimated floor, µs | Measured alone, µs | Share of a node's profile at 400 offered |
| --- | --- | --- | --- |
| Owner: 0.74 requests, HPACK, SHA-256 of 1.1 KB, permits, cache | 4 | 9-12 | 40% |
| Peer hop: two copies, AES-GCM at both ends | 2 | 5 | 22% |
| Executor: scanning 1.1 KB, interning, join probes, manifest | 5 | 9-10 | 17% |
| Log: 75 bytes, three copies | 1 | 4-5 | 7% |
| Sum | 12 | 27-32 | of 39 µs; the rest is event loops, the API and the collector |

The profiled node passed some of its queries to others, so its executor share is below the mean.

The wrong guess was that the process could use the machine. At 400 offered it got 1.9 of 4 cores. The tunnel's two processes took
1.0, the host 0.3, and other kernel work about 0.2; 0.6 were idle. So the real budget was near 33 µs at full load, and less
within the latency bounds. A second wrong guess was that microbenchmarks would add up: the executor took 7-9 µs alone and about 20 in
place, where its tables are never in the processor's cache.

## What was tried

| Change | Evidence | Kept |
| --- | --- | --- |
| Fewer cache misses and handoffs | [executor-cost.md](executor-cost.md), [owner-cost.md](owner-cost.md), [peer-transport.md](peer-transport.md) | Yes |
| Fewer packets | [origin-affinity.md](origin-affinity.md) | As an option |
| G1 with a 50 ms pause target | It shrank the young generation to 400 MB and still paused 45-90 ms every second: 13% of the profile | No |
| G1 without a target | About 130 ms every 10-20 s: 1.5% of the profile | Yes |
| Other collectors, 14 nodes each in one run at 200 a second | Cores used: G1 1.70, ZGC 1.75, Parallel 1.55. ZGC's marking took 12% under overload; Parallel once paused 620 ms, longer than a lease | No |
| Three event loops instead of four, in the same run | 1.56 cores | No: it also lowers admission's capacity. Worth another try |
| Moving new queries off nodes that are short of CPU | At 200 a second, 19 of the 30 slowest queries ran on four machines. The p99 for 90% of rows fell from 2.42 to 2.04, in one run that also had shorter commit delays and other small changes. The least idle machine went from 8% to 14% idle | Yes |

The tunnel charges mostly per wake-up: sending 2,000 small packets a second cost about as much as 2,000 of 55 KB. So
compressing bodies, or filtering triples at the owner, was not built then. A later measurement found that bytes do cost:
see [owner-side-parsing.md](owner-side-parsing.md).

## What limits the latency
At 100 a second, with CPU to spare, 28 of 1,517 queries needed more than 1.55 times their floor for 90% of the rows. Most were large, and
nearly all were late by about one second. That is the time for which a permit is held, so they probably collided with another query at a
pod. Batching adds about 240 ms at the median even at 50 a second. Together those leave almost nothing for queueing.

## From 300 to 400 a second
Version 0.1.0 served 299 a second for ten minutes at 44 µs, with p99 ratios of 3.67, 3.45 and 2.94, and met all bounds only at 50.
On six machines at 20 a second it took 58, 58 and 59 µs against the baseline's 74, 77 and 73, in alternating runs.

| Change | Entry |
| --- | --- |
| Requests that cannot add a row leave permits to the others | [background-requests.md](background-requests.md) |
| Public documents near seeds stay fresh | [cache-refresh.md](cache-refresh.md) |
| Owners parse and filter | [owner-side-parsing.md](owner-side-parsing.md) |
| Separate loops, longer flush intervals, fewer collections | [thread-layout.md](thread-layout.md) |
| Slow machines own fewer shards | [shard-balancing.md](shard-balancing.md) |

Three things were faults of the method rather than of the engine.

- **Warm-up.** At a constant load the cost per document fell from 89 µs after one minute to 48 after four. The earlier 70 s were too few.
- **Coordinators on engine machines.** They took about one core there even when idle, nearly all of it in the tunnel. One such machine
  fell behind as an owner at 190 a second, and the cluster collapsed and did not recover. That run exposed real defects too: see
  [admission.md](admission.md), [removal-damping.md](removal-damping.md) and [takeover-time.md](takeover-time.md). Coordinators now have their own machines.
- **Slow simulator machines.** In one run at 300 a second, 1-2% of the queries waited 2-4 s for their first result although the
  nodes were a third idle. Two of the 32 simulator machines had lost 14% and 22% of their time to the host and retransmitted over ten times as much as
  the others. Their event loops were under 50% busy, so the score did not show it. Both were replaced.

## Clocks
`ltq verify` first reported freshness violations at 60 nodes, and unobtainable bodies in a `live-edits` run whose `fetchedAt` values all
lay 100-111 ms after a full second. It allows 100 ms of skew by default; the clocks measured up to 246 ms apart. The same 60-node
records show no freshness violation with the measured skew. Their unexplained timeouts remain.

## At 600 nodes, on paper
1. The peer mesh gives way first. 599 connections flushed every 20 ms are 30,000 packets a second per node, with two documents each.
   It needs relays, or executors and owners in separate groups.
2. Lease renewals reach 4,800 coordinator writes a second, and many simultaneous joins approach the 1 MB limit of the view's znode.
3. Every query touches every node, so each crash pauses all queries, ten times as often.

## Runs that do not count
- 4,000 offered a second saturated the three generators, which lagged by 21 s and gave up on 777 accepted queries. Ten times the
  capacity is therefore measured on six nodes only. The end of that run overlapped the start of the one with the paused node.
- In the first power loss on six nodes (7f9844d), service returned after about 30 s, just when the clients' retry timeout ran out, so
  18 queries never ended for their clients. Nineteen others lost up to three documents as `pod_rate_limit`. The clients now retry for 60 s, and
  owners learn of extended deadlines. The repeat had neither problem, but it is one run.

## Default settings
Each run was offered 400 homepages a second, on its own set of 60 machines. Ratios are p99 for the first result, 90% of the rows and the end.

| Code | Served | µs per document | Ratios | Remark |
| --- | --- | --- | --- | --- |
| f72c94a with G1 and its tuning options | 396 | 36 | 2.19, 1.95, 1.60 | Without `--direct-origin` |
| The [window](admission-window.md) and the measured shard table | 300-360 | 40-45 | 1.56, 1.43, 1.47 at best | Settings varied within the run |
| Shards [weighed by delay](shard-balancing.md#back-to-the-delay), heap touched at the start | 376 | 33 | 1.50, 1.54, 1.72 | Void: a simulator paused for 370 ms. Settings varied |
| 13a3420, default | about 280 | | | Stopped after nine minutes and not scored. Older processors, and no huge pages |
| e3353e2, default | 387 | 34 | 1.57, 1.54, 1.57 | Ten minutes |
| [Shards by equal utilization](shard-balancing.md#equal-utilization), admission varied | | | | The record was lost. The window limited admission throughout, at a mean delay of 9 ms and of 14 |
| 96c32bf, default | 295 | 46 | 1.71, 1.64, 2.17 | Ten minutes. Void: a simulator paused for 496 ms. Minutes 3-8 had 1.59-1.72, 1.51-1.61 and 1.47-1.54 |

The fourth run showed a defect that every experiment had hidden by setting the initial heap size: on JDK 25, Shenandoah gets no huge pages for regions that it commits later. A node had 63 MB
of them, and its system time doubled whenever its queues spiked. The heap is now committed at the start. The next run had newer processors, so the gain is not isolated.

To see whether the code explains 295 against 387, 96c32bf alternated with bf8a9fe, a close successor of e3353e2, on five pinned nodes of one machine. It served 37.6, 48.8 and 49.9 a second at 41.5, 31.1 and 29.9 µs,
against 35.5, 33.8 and 47.9 at 40.6, 41.7 and 31.1 µs. The host was contended during the first four runs, so only the last pair is comparable. It shows no regression at this size; one that needs 60 nodes is not excluded.

The profile of the third run is flat. The roofline is 12 µs per document, and the target 22.

| Part | Share | µs |
| --- | --- | --- |
| Owner: reading, hashing, parsing and forwarding responses | 18% | 5.9 |
| Owner: accepting, scheduling and writing requests | 18% | 6.1 |
| Peer transport, and the network loops' system calls and wake-ups | 19% | 6.4 |
| Query loops | 25% | 8.3 |
| Query log, API, collector and compiler | 20% | 6.6 |

Parsing Turtle is only 3.6%. The largest leaves are thread switches and interrupts, at 13%, and then the first touch of a pod, a request or a cache slot. The next design to try is one loop per
core that runs queries and pods in phases on a common tick, with the owner's state in one flat record per visit instead of four objects per request. For the tail, late first results waited
36% after their last response, on the way through the log, and 27% before their seed was requested.

## Where the cores go
Three further sets of 60 machines lost 0.11, 0.27 and 0.43 cores per node to their hosts. The second carried 390-400 homepages a second at 35 µs per document, and the third 300 at 44 µs, with nearly the same code.
So the machines decide more than any change so far. Settings varied within these runs, and the two that were scored are void because simulators paused.

| Guess | Finding |
| --- | --- |
| The peer mesh's packets limit the rate, so a grid of relays would pay | Halving the flushes freed under 0.1 cores |
| The bytes do. A node sends 48 MB a second, of which 22 are requests to pods, mostly tokens | The kernel and the tunnel took 0.7 cores at a quarter of the load and 1.0 at all of it |
| The collector's pacer caused the queues | They remain without it. During a cycle, 7% of the time, delays are five times as long |
| A generational collector, a touched heap or no class unloading shortens them | Fifteen nodes each: peer messages waited 45-48 ms during a cycle in all four groups |

In the two scored runs, 2.7% of the first results were late, where the bound allows 1%. The share was 6-8% when the receiving node was collecting, and 11-14% when it had lost 1.5 cores.
It was 11% for floors of 150-300 ms, and under 1% above 600 ms.

## Faults at earlier commits
A kill added 4.4 s at p99 (96c32bf, 250 a second). At e3353e2 a pause added 5.5 s and an election 7.8 s, and a node on two cores left 253 of 385 homepages a second. Offered 800, it served 385 at 1.61, 1.58 and 1.54.
At e4a1322 the three faults added 4.8, 4.9 and 3.1 s, in a run [without pod records](benchmark-method.md#overlapping-loads).

## One machine, against earlier versions

Five nodes of four pinned cores on one machine were offered 80 homepages a second for 75 + 25 s, without `--direct-origin`. Each pair alternated three times, the second on a contended host.

| Version | Served | µs per document | First result | 90% of rows |
| --- | --- | --- | --- | --- |
| Before 08737c5 | 54-61 | 30-32 | 1.19-1.42 | 1.52-1.62 |
| f72c94a | 48-57 | 31-35 | 1.18-1.34 | 1.60-1.70 |
| Before 08737c5 | 34-63 | 29-42 | 1.29-1.78 | 1.52-1.65 |
| 2bf3182 | 42-61 | 37-46 | 11.2-15.5 | 6.45-7.95 |

These figures predate the fixes of 0.3.0. Under that load, [those served 39-59 a second and 0.2.0 served 49-53](bugs/cost-of-fixes.md).

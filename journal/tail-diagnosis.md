# Explaining a late query

## Problem

The p99 of "90% of rows" missed its bound with CPU to spare, and the score could only list the slowest queries. Whether they had waited
for a pod's permits, a slow owner or the simulator took a model of the engine to guess. The score also blamed the engine for generators
that froze for seconds, while it printed "generator lag p99 2 ms".

All figures are from one busy 32-core machine, and only guide.

## Where the evidence comes from

| Option | Why not |
| --- | --- |
| The verification sample's manifests | 600 of 240,000 queries contain six late ones. `fetchedAt` is on the owner's clock, and failed entries have no time |
| The simulator's request log | 24 bytes for each of 2.8 million requests a second are 40 GB in ten minutes |
| Reconstructing each pod's load from all queries' floors | The times are off by as much as the collisions last, and cache hits are unknown |
| Counters of the engine | The score must not trust them |
| **The generator asks as soon as a late query ends** | It costs a floor per query, and 20 s of arrivals in the simulator |

The manifest says which response served each document. The pods say when its request arrived, from which address, and which requests
held the permits before it. Arrival times are corrected by each simulator's clock offset, because machines were up to 246 ms apart.

## Splitting the excess

Adding up the waits on the critical path does not split the excess: that path is usually shorter than the floor's, so its waits
exceed the excess (960 + 140 ms against 833 below). And when one wait is removed, another path becomes critical. So the traversal is
replayed twice, without the hold of permits until the response, and without any collision. The replay keeps other queries' requests
where they were, so it estimates what this query would gain, not what a changed policy would do to all.

First run, two nodes, 8 homepages a second on 40,000 pods: 9 of 214 queries were late by their rows, and 7 were traced.

| Part | Mean ms |
| --- | --- |
| Earlier arrivals at the pod, under any engine | 531 |
| Permits held until the response | 239 |
| All else | 63 |

Every permit wait was a follow list at the viewer's own pod, which agrees with [the model](background-requests.md). None of the seven
would have been late without collisions.

## Pauses

The lag of arrivals misses a pause: 2 s in a run of ten minutes delay 0.3% of the arrivals, but every open stream. Each generator now
runs a task every 10 ms and records how late it is. The task allocates, because a thread that does not can keep running while others
wait for page faults or a concurrent collector. The simulator's ticks already measured this, but without times, so a stall in the
warm-up could not be told from one that mattered. The limit of 250 ms is the whole slack of a median query's first result.

## Cost of the instruments

| Change | Before | After |
| --- | --- | --- |
| A floor: a primitive heap of documents that have links, instead of a heap of all links (thread CPU time, two alternating runs of 1,500) | 2.7, 2.8 ms | 1.3, 1.5 ms |
| Verifying 20 homepages, cold: absolute IRIs resolved once per query, and no parser buffers per document (process CPU time, one run) | 54 s | 39 s |
| The simulator per request: the arrival history, and header fields copied to the socket buffer at once (one run) | 22 µs | 22 µs |

The sums of those floors are equal for the first result and the end. For the rows they are 0.006% lower, from the order of ties at a pod.
The wrong guess was that the simulator's Java code had easy gains: it is about 40% of the process's CPU time, and the rest follows the
number of socket writes, which only `--tick-ms` and the number of connections change.

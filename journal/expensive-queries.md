# Expensive queries

## Problem

Fifty queries through the hub, a burst of a new template, or a burst of cross products each hurt other queries or themselves.
[The manual](../docs/development/design.md#admission) describes the result, and [admission.md](admission.md) the rate limit beneath it.

Every timing here is one run on a machine whose cores other processes also used. They are diagnosis, not benchmarks.

## Hub queries

An earlier `benchmarks/hubs/run` offered 5 homepages a second to three nodes of two cores, and added fifty hub queries with the default budget, which
retry after `busy`. These runs had G1, a target delay of 20 ms, and 35 s of about 170 homepages, so a p99 is nearly a maximum.

| Version | Hub template | `busy` | First result, p99 | 90% of rows, median / p99 | Hub queries end: first, last |
| --- | --- | --- | --- | --- | --- |
| 0fb022c | No hub queries | 0 | 1.47 | 1.13 / 1.91 | |
| | New | 0 | 5.51 | 1.35 / 2.50 | 34 s, 62 s |
| | Known | 0 | 2.91 | 1.21 / 2.24 | |
| Causes 1-3 addressed | No hub queries | 0 | 1.19 | 1.13 / 1.50 | |
| | New | 0 | 3.12 | 1.42 / 2.49 | 16 s, 57 s |
| | Known | 0 | 2.49 | 1.19 / 2.04 | 20 s, 65 s |

No run includes the remedies for causes 4 and 5, or the target delay of 4 ms.
A further run lost about half of its cores to other processes. It refused 2.6% of the homepages without any hub query, and 7.3% and none beside them.

The nodes' metrics and a model showed these causes. The remedies for 1-4 were not measured singly.

1. **The throttle began too late.** A hub query is a whole homepage before it reaches 25,000 URLs, and the burst kept 5.8 of 6 cores busy for
   5 s. Queries that may be very large are now throttled from 500 URLs.
2. **Round robin kept every query in memory to the end.** The oldest now goes first.
3. **Links were counted at the wrong time.** The throttle charged 300,000 URLs at their discovery, the rate controller at the query's end. So the
   limit sank to 17,000 documents a second, and later jumped to 82,000. Both now count them at discovery.
4. **One query could clear its template.** A hub query whose seed timed out looked small. A query that read nothing no longer lowers an estimate.
5. **Pod permits.** A background request is promoted when its query is 2.5 s old, so hub queries used the reserve. See below.
6. **Collection pauses.** G1's pauses grew from about 200 ms to between 300 and 1,200 ms. The likely reason is that a hub query
   holds two objects for each of 300,000 URLs. One such pause breaks the bound on the first result. Keeping unrequested URLs in arrays
   would address that, but changes the hot path of every query. [A concurrent collector](garbage-collector.md) removed the pauses instead.

For the permits, a temporary change to `WorkloadModel` started one query a second that read 4,500 of the hub's posts with their reactions, beside
5 homepages a second on 100,000 pods. CPU is free there, and the clock is simulated. Ratios are p99 over 365 homepages, with one seed.

| | First result | 90% of rows | End |
| --- | --- | --- | --- |
| No hub queries | 1.03 | 1.47 | 1.38 |
| Promoted by the query's age | 1.03 | 1.59 | 1.50 |
| Promoted 2.5 s after each request | 1.03 | 1.47 | 1.39 |

`FetchPriority.BULK` is the last row, except that it stops yielding at half the timeout, so that yielding costs no document.

The benchmark first started each burst ten seconds after an idle gap, in which the caches had partly expired. Such a gap alone gave 1.46-1.63 for the rows
under overload, so each burst now follows a full warm-up. Five bursts after such a gap, at 35-40 homepages a second, gave 1.37-1.57 for the first result,
1.52-1.62 for the rows and up to 2.7% `busy`. With G1, three gave 2.3-5.0 and 1.9-3.6.

**Strict priority instead of a rate** was rejected on paper. Most of a document's cost arises at its owner once the response arrives,
where it shares a socket with the others. Only the rate of requests controls that. The first runs left a further 20% of the limit unused; that was
removed when the default target delay fell to 4 ms.

**Hub queries cannot be much faster here.** Fifty read 2.4 million documents, and this cluster had about 50,000 a second to spare.

### A fifth of the limit stays unused after all

Removing that reserve was a mistake: throttled queries then held the cluster at its limit, where the others have no margin. Versions with and without it alternated
on otherwise idle machines, in the layout of [measurements-f72c94a.md](measurements-f72c94a.md#hub-queries). Ranges are p99 ratios over both bursts of each run.

| Throttled queries fill | Bursts | Within all bounds | First result | 90% of rows | The first burst's last query ends |
| --- | --- | --- | --- | --- | --- |
| No hub queries, on another machine | 6 | 5 | 1.07-1.49 | 1.43-1.49 | |
| 100% of the limit | 6 | 1 | 1.19-1.88 | 1.43-1.78 | 25-41 s |
| 80% | 8 | 4 | 1.10-1.36 | 1.42-1.55 | 42-59 s |

The gain is in the first burst, whose template is new. The second still takes the rows to 1.49-1.55, although the nodes then use only 10-13 of 20 cores. So its
cause is probably pod permits, not CPU; that was not traced. The reserve was kept, since hub queries are rare and homepages have the bounds.

One further run without the reserve is void. Its generator needed more than 8 s to start on a cold machine, and the script then stopped the cluster.

## New templates

No immediate decision can tell 1,000 small queries from 1,000 homepages unless it reads them. The compiled rule gives a cheap hint: a homepage
follows four links in sequence, the celebrity's posts one. Ten links per document would fit both exactly, but a cold node would then accept only five deep
queries at once, however small their world. The cap of 2,000 documents lets it accept 26 or more. If those are homepages, that is four to five
buckets of work, which the throttle runs in order. Before, different templates were charged 40 each, so over a thousand were accepted.

Shallow templates still wait for evidence, as do rules such as `match`, whose depth says nothing.
Letting eight per core start instead of two made the first cross products below take 10 s.

A cold cluster offered 1,000 celebrity queries a second for 4 s refused 2.6%. That run is void, because its generator lagged by 8 s.

## One user's cost

An estimate is kept for each of a template's last 16 users. Others get their mean, with the largest counted as the second largest. Clipping at a multiple of
the median was rejected on paper: it would ignore a template whose queries are large for 40% of the users. Two users together can still raise an estimate.

## Computation

The overload burst of the [independent check](independent-check.md) was run alone, on nearly cold JVMs. Its cross products took 0.2-0.7 s of a query loop each.

The backlog had two causes. A saturated query loop is only half of the CPU, and its lag is one slice of 1 ms per waiting query,
averaged with the idle network loops, so neither target noticed seconds of backlog. And the bucket alone held several seconds of such queries.

| Version | Cross products accepted | Median | Ordinary queries accepted |
| --- | --- | --- | --- |
| 0fb022c, two runs | 219, 143 | 4.5 s, 4.4 s | 101, 153 |
| A bucket of 0.5 s per loop; eight per core start unobserved | 79 | 4.2 s | 516 |
| Two per core; a running query is charged twice its time so far; two runs | 76, 68 | 1.7 s, 2.8 s | 470, 500 |
| As built: a bucket of 0.4 s, refusal while compute-bound queries wait for a loop, and the target delay of 4 ms | 79 | 1.4 s | 516 |
| 0.1.0, directly after that run | 868 | 72 s | 126 |

So the 0.5 s once measured for 0.1.0 did not recur under these conditions. The lower latency costs about half of the accepted cross products.

A query used to count as computing beyond 1 ms of CPU time per document. With dozens sharing a loop that took seconds to show, and class loading
looked the same. It is now a count of evaluation steps, which neither affects.

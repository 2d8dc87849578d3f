# Background requests and the permit reserve

## Problem
On 60 nodes with CPU to spare, the p99 for 90% of the rows was 1.77 times the floor; the bound is 1.5. The late queries were
large, and late by about a second.

`WorkloadModel` (in the fetch module's tests) runs the real schedulers and caches against the reference world on a simulated
clock, with free CPU, and scores with the benchmark's floors. It gave 1.86, so no work on batching or CPU could have met the
bound. Tracing the late rows showed two places where they waited for a permit:

- **The viewer's own pod**, in most cases. Its profile and up to nine follow lists need up to ten permits, while other queries
  hold 1.7 on average, in bursts of four. Each list leads to a ninth of the rows or more, so one late list is enough. Large
  queries are late because they have many lists, not because of their size.
- **An author's pod**, which needs six.

The permits were held for likes and comments, and 95% of those belong to posts that do not mention the viewer's city. The rule
reaches them, but they cannot add a row. Only the end waits for them, and it waits 5.8 s for stalled pods anyway.

## Design
`RequestPrioritizer` marks a link as background if it matches only patterns of an OPTIONAL whose required side has no solution
for it so far. Ten homepages had 84,396 such requests and 11,866 others. The test knows no vocabulary. It is wrong where the required
side completes later; the link is then slower, for at most 2.5 s and only while queries compete. It finds nothing in a query
without OPTIONAL, because the n-way join stores no partial solutions.

Sorting a pod's queue is not enough, since a burst has used the permits before the important request arrives. So background
requests leave five permits free. The executor also handles its other responses and requests first; that
matters only when CPU is short, and was not measured alone.

## Measurements
40 queries/s on 200,000 pods, which is the reference load per private pod and more than that per public pod. One run each; ratios
are p99. With 1,229 queries in the first table, differences below 0.1 are noise.

| Prototype, 15 s of warm-up | First result | 90% of rows | End |
| --- | --- | --- | --- |
| Before | 1.59 | 1.86 | 1.99 |
| Only: permits count from a confirmation after 30 ms | 1.28 | 1.58 | 1.71 |
| Only: reserve of five, promotion after 2 s in the queue | 1.09 | 1.51 | 1.74 |
| A: reserve, promotion at a query age of 3 s, refusing pods skipped, pod reserved after the seed | 1.05 | 1.50 | 1.45 |
| A, background requests 250 ms apart | 1.05 | 1.42 | 1.47 |
| A, up to 600 ms apart | 1.15 | 1.53 | 1.49 |

The rest needed [a cache that already holds the profiles](cache-refresh.md). With it, over 3,114 queries after 120 s of warm-up:

| | First result | 90% of rows | End, median / p99 |
| --- | --- | --- | --- |
| As built | 0.97 | 1.36 | 1.00 / 1.48 |
| Without reserving a pod after an urgent request | 0.99 | 1.41 | 1.00 / 1.46 |
| `--direct-origin` | 0.98 | 1.28 | 1.00 / 1.45 |
| Peer hops of 15 ms, and of 60 ms for background requests | 1.31 | 1.44 | 1.03 / 1.49 |
| Those hops and `--direct-origin` | 1.28 | 1.31 | 1.03 / 1.46 |

One run at the full 400 queries/s on 2 million pods, with those hops but only 60 s of warm-up, gave 1.39, 1.58 and 1.04 / 1.44,
and 6,226 requests per homepage. Its late queries had the same causes. A warm run of that size was not made.

What remains is mostly viewers with seven to nine lists. Their pod must still serve 1.4 requests a second to others.

## Other findings
- **The reserve cost coverage at first.** Five requests to a stalled pod blocked the others, which were then skipped although the pod had
  recovered. At 20 queries/s, the documents lost at working pods rose from 0.013% to 0.025%. One request a second beyond the reserve, while
  others are unanswered, brought that to 0.016%.
- **Unreachable pods made the end late.** A refused request keeps its permit for 1.5 s, so a popular pod built a queue of 8 s. Three
  refusals now mark a pod unavailable, as three timeouts do.
- A reserve of seven was no better than five. Promotion at 2.2 s instead of 3 s improved the end's median from 1.05 to 1.00 and
  changed the rows little; 2.5 s was chosen.
- Spacing background requests by 250 ms looked useful in the prototype. In the longer run with peer hops, and with promotion at 3 s, it
  was worse: 1.54 for the rows, and a median of 1.17 for the end.
- **A pause delayed the first preview tenfold.** The backoff between previews multiplied their elapsed time, garbage collection
  included. It was found by reading and reproduced on the simulated clock. A cost now counts as at most twice the highest earlier one.
- In a profile of a real node at 34 µs per document, the queues, priorities, refreshes and added cache lookups took about 1 µs. The queues
  and lookups were trimmed afterwards, without a new profile.
- Hedging cannot help here, because a document's delay is fixed ([hedging.md](hedging.md)).

## Counting from a confirmation
An HTTP/2 server decodes requests in order, so any response proves that it has read the earlier ones. On a busy connection that
takes about 30 ms instead of 210, and holds for any network delay. It does not hold behind a proxy, which may forward two
requests in either order, and a client cannot detect one. So it applies only to the origins that `--direct-origin` lists.

At first the confirmation's time was applied only with the response, so a confirmed request still counted toward the seven that may be in
transit. The eighth request of a burst waited for a response, and a stalled pod held seven permits for 3.5 s. It now counts as arrived at once.
The handover needs nothing new: a request that the server has read cannot arrive after the lease. `WorkloadModel --rate 20 --warmup 45 --duration 100
--hop-ms 15 --background-hop-ms 30 --confirmation-ms 30`, 2,038 queries, one run each:

| Applied | First result, p99 | 90% of rows, p99 | End, p90 / p99 | Requests per query | Working documents lost |
| --- | --- | --- | --- | --- | --- |
| With the response | 1.42 | 1.44 | 1.31 / 1.64 | 7,006 | 0.0087% |
| At once | 1.41 | 1.41 | 1.24 / 1.51 | 7,082 | 0.0016% |

The price is 1% more requests, since a stalled pod receives up to ten a second until its third timeout.

## Pacing instead of a cap
`WorkloadModel` needs ten minutes of CPU time for one figure, so about fifty policies were compared in a throwaway Monte Carlo model of one
private pod, from whose visits 20,000-40,000 queries were composed. For the cap of five it gave 1.65 where the real model gave 1.61. With a warm
profile cache and 30 ms for a message and its answer:

| Background requests | 90% of rows, p99 | End, median / p99 | Queued |
| --- | --- | --- | --- |
| Unrestricted | 1.67 | 0.98 / 1.04 | 5% |
| Five permits, until the query is 2.5 s old (before) | 1.55 | 1.00 / 1.23 | 33% |
| Three permits, and one more every 500 ms of age | 1.51 | 1.13 / 1.43 | 62% |
| One in 300 ms, until 3 s | 1.49 | 1.14 / 1.37 | 85% |
| Three in 600 ms | 1.52 | 0.98 / 1.24 | 46% |
| **Two in 500 ms** | 1.50 | 1.05 / 1.30 | 67% |

A follow list can afford about 700 ms, so what matters is how many permits were taken in the last half second, not how many are in use.
Adding the cap to the pacing gained nothing, so the cap and its probe for stalled pods are gone. In `WorkloadModel` (40 queries/s, 60 s of
warm-up, hops of 15 and 30 ms, the same 3,258 queries) the rows' p99 went from 1.61 to 1.57, the end from 1.03 / 1.47 to 1.02 / 1.52, and lost
documents stayed at 0.013%.

The wrong guess was that a better permit policy could remove the tail. Even policies that doubled the end's time gained only 0.08. The rest is
probably collisions with other queries' foreground visits. Other things matter more, each against the second row:

| Change | 90% of rows, p99 |
| --- | --- |
| The profile cache is cold, or holds 40% instead of 64% | +0.21, +0.10 |
| `--direct-origin` | -0.13 |
| 10 ms instead of 30 for a message and its answer | -0.08 |
| Ten requests in transit instead of seven | -0.005 |

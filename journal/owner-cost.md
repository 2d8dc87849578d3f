# The pod owner's cost per document

## Problem
On four-core virtual machines the fetch module took about a quarter of a node's CPU, spread thinly over accessors and
hash lookups. The aim was to halve its CPU time and retained memory. It is missed: the gains are about a tenth and an
eighth.

## Method
`FetchBenchmark` was changed to resemble one node in 60: 8 origins, 33,000 pods, half of the visits public and skewed
(26% cache hits), the simulator's header fields, and a `CachePolluter` whose own cost is subtracted. HTTP/2 at 91,000
documents/s on four pinned cores; JDK 25, G1, 3 GB heap with huge pages; 5 s after 9 s of warm-up. Figures are per
document, so they cannot be compared with those in [http-client.md](http-client.md).

The other cores were busy and share the last-level cache. Runs of one version differ by up to 1.6 µs, and most versions
ran only twice, so no single change's CPU gain is established. The memory figures repeat within 2%.

## Changes that were kept
Each row includes those above it.

| Change | CPU, µs | Allocated bytes | Live heap, MB |
| --- | --- | --- | --- |
| Before | 13.2, 13.2 | 3,150 | 111 |
| HPACK fills the response head directly; stored responses drop it | 12.1, 12.7 | 2,460 | 97 |
| Open requests are indexed in their pod | 13.1 | 2,460 | 98 |
| The history says which kind of response was stored | 12.9, 12.6 | 2,460 | 97 |
| Prefetching for a batch of waiters | 12.6, 12.7 | 2,460 | 97 |
| Prefetching for a batch of responses | 11.7, 12.2 | 2,460 | 97 |

Alternating on a quieter machine: 11.1 and 10.4 µs before, 9.2 and 10.4 µs after. The second to fourth changes show no
gain here. They remove or overlap cache misses that the profile on separate machines shows, where a miss costs about
400 ns; they were not measured there singly.

## What did not help
Against 8.8, 9.2 and 10.4 µs for the last row on the quieter machine. Each later row includes the first.

| Attempt | CPU, µs |
| --- | --- |
| An array as a loop's inbox, and one routing decision per waiter | 9.0-9.6 (four runs) |
| Keeping idle pods for 10 s, so that they are not created and copied again | 9.0 |
| Dropping idle pods after 1.5 s instead of 2 s | 8.7 |
| `-XX:MaxTenuringThreshold=1` | 9.5 |

`-XX:+UseCompactObjectHeaders` gave 8.35 and 10.64 µs and 6% less allocation, which deserves a test on a whole node.

## Leads that were examined
- **`RdfSyntax.findByContentType`** had 1.5-2.3% of a node in four profiles, for comparing eleven characters. Once it was
  no longer called per response, the largest leaf in the decoder was the hash of a header field. Both read bytes that
  were just copied into a new array, so the cost is probably a stall on those stores. The guess that AVX-512 masked
  stores cause it found no support: `-XX:UseAVX=2` changed nothing in three runs.
- **`TCP_CORK`** stays. Removing the cork transmits the batch, so that call carries the cost of the packets.
- **HTTP/1.1** has no avoidable system call of weight. One loop's trace had 3,625 sends, 4,212 receives and 60 polls;
  `epoll_ctl` and `setsockopt` were exact multiples of its 73 new connections. The socket write is 43% of the profile.
- **`PodLocator.getShard`** (0.8% of a node) and opening sessions (under 0.2%) were left as they are.

Of what remains, garbage collection is 17%, SHA-256 11%, and Netty's HPACK decoder and the response cache 5% each.

## The scheduler in parts
Eight classes reached into `PodScheduler`. Its parts now get their dependencies in their constructors and form no cycle, and a pod's rare state
(queue, pauses, silence) is in objects that most pods never have. A pod's open requests and exchanges are intrusive lists, a waiter drops its
own pod key on admission, and each loop has its own response table instead of a share in one Caffeine cache.

`FetchBenchmark` at 55,000 documents/s on an otherwise idle machine, four alternating runs: 7.7 µs (6.4-9.1) before and 7.2 µs (6.8-8.6)
after. The candidate won three of the four pairs, but **the gain is within the noise**. Allocation (2,060 bytes, half of it the body) and the live
heap (77 MB) did not change.

Request state in flat arrays was not built. In a profile of 60 real nodes, all collector threads took 1.4% and the prefetches of request and pod
state about 4%. Slots would still refer to a young URL, session and token, so the estimated gain was 2-4% of a node.

These followed, and were not measured singly. The shares are those that the replaced work had in that profile.

| Change | Replaced |
| --- | --- |
| Cache hits and the waiters of one response share a parse | Up to 2.6% |
| A pod's timer skips its open exchanges until one is due, and due pods are prefetched | 1.0%, and more once background requests were paced |
| Sessions separate background waiters, so the loop reads each once | About 0.4% |
| Sessions send a spread origin's requests straight to their loop | A second handoff for two thirds of them, which measured shard tables would have made the usual case |

## When to write
A packet costs about 100 µs on the benchmark's machines, which is why a busy loop wrote every 20 ms. But the cost depends on the number of
connections, and a node that owns two origins has few. The period is now 2.5 ms for each HTTP/2 connection that the last tick wrote to, rounded
up to a power of two and at most 20 ms. That is about 400 packets a second per loop, and by calculation takes 5-9 ms from each traversal level
with up to four connections. HTTP/1.1 requests do not share packets, so they do not lengthen the period.

A token bucket of writes was rejected on paper: with three connections it alternates between batching and hundreds of single writes.

## A profile of five nodes
In [the runs that counted live objects](garbage-collector.md#fewer-live-objects), no method of ltq exceeded SHA-256's 2.3% of a node. The changes ran together, so each is judged by its own code's share of the profile.

| Change | Before, % | After, % | Kept |
| --- | --- | --- | --- |
| `FormerOwners` skips a shard's history once the server has read past every arrival: CPU | 1.10, 1.10, 1.46 | 0.07, 0.07, 0.06 | Yes. It matters for two minutes after a handover |
| The bookie's memory table has no arena: allocation | 7.9, 9.1, 6.7 | 4.2, 3.2, 4.1 | Yes |
| A session reuses the previous URL's origin and location: CPU | 1.89, 2.13, 1.66 | 2.35, 2.28, 2.39 | No. Allocation stayed at 6%, so consecutive URLs seem to share a pod rarely |
| `LoopRoutes` skips an emptied set of retained pods: CPU | 0.85, 0.98, 1.03 | 0.93, 0.86, 0.96 | No |
| Followed links are keyed without their number's flag bits: CPU | 0.55, 0.42, 0.96 | 0.31, 0.41, 0.38 | No. Ten later runs had 0.25-1.05 |

Request state in flat arrays was again not built. `Waiter`, `PodRequest`, `PodExchange` and `Transfer` together were 2-5% of the live objects and 5-7% of the allocated bytes, which bounds the gain for a collector
that takes under 3% of the CPU time. The effect on cache misses is unknown. The largest allocation is the body, at 14-16%; reusing its array would need an owner for each body, which results and caches now share freely.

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

Request state in flat arrays was built only [later](#request-state-in-flat-arrays). `Waiter`, `PodRequest`, `PodExchange` and `Transfer` together were 2-5% of the live objects and 5-7% of the allocated bytes, which bounds the gain for a collector
that takes under 3% of the CPU time. The effect on cache misses is unknown. The largest allocation is the body, at 14-16%; reusing its array would need an owner for each body, which results and caches now share freely.

## Less allocation
The aim was to halve a node's 4.9 KB per document. **It is missed: 4.0 KB remain, and no gain in CPU time is established.** The machine was busy throughout.

`FetchBenchmark` now parses Turtle. It ran at 45,000 documents/s on JDK 25 with a node's options. Each row includes those above it; the last row's third run was made later.

| Change | Allocated bytes | CPU on the event loops, µs |
| --- | --- | --- |
| Before | 2,250, 2,276, 2,287 | 11.3, 9.5, 11.4 |
| A small body is hashed and parsed in the read buffer | 1,539, 1,541, 1,541 | 10.7, 9.7, 11.1 |
| Pods are located and request targets written without copies of the URL | 1,428, 1,430, 1,431 | 10.5, 11.2, 10.2 |

In one cluster with an old and a new node of two cores each, at 7 homepages a second, async-profiler counted 4,880 and 3,970 bytes per document, of which 2,500 and 1,570 in or below `fetch`.
Their network loops took 16.4 and 16.5 µs. Of what remains, the query loops allocate 1,800 bytes, the network loops 1,600, the bookie 270 and the API 200. The owner's largest sites are
the response head (280 bytes) and the block of triples (130). Encoding that block straight into the peer frame, and URLs without strings, were not built: each would save about 3%.

The earlier guess that a reused body needs an owner was wrong. It is projected before any result exists and copied for the cache, so no result refers to the buffer. The parser must now respect a range
in an array that holds other users' responses, which `TripleBlockTest` checks by cutting documents at every byte.

The first profile showed 7.3 KB, because `ltq bench` downloads the manifests of 600 queries by default, which in a short run is all of them. The API's threads then took 11% of the CPU time.
The runs above had `--sample 1`.

## Request state in flat arrays
Commit 5d18e76 built it, and the next one reverted it. A session sends a batch of arrays, and a request is a slot in three arrays from its admission through pacing, the write and its confirmation to the response.
Anything unusual at a pod, such as a second waiter, a late response or a reset, first inflates that pod's slots to `Waiter`, `PodRequest`, `PodExchange` and `Transfer`. Slots still refer to a URL object,
and serve neither DPoP nor HTTP/1.1. In the reference world they took 74% of the time spent hashing bodies. The fetch and peer tests and the cluster simulation passed, and the first cluster record below verified.

| Per document, on a busy machine | Objects | Slots |
| --- | --- | --- |
| `FetchBenchmark`, alternating: allocated bytes | 1,437, 1,429, 1,451 | 1,073, 1,098, 1,117 |
| CPU on the event loops, µs | 11.4, 10.8, 10.9 | 12.4, 10.2, 12.5 |
| Two nodes of one cluster, then with swapped cores: allocated bytes in or below `fetch` | 1,588, 1,568 | 1,361, 1,334 |
| CPU on the network loops, µs | 19.3, 19.8 | 20.1, 21.8 |

**Slots save 6% of a node's allocation, and were slower in four of five pairs.** The likely cause is that they remove no cache miss: after a response time, three array rows are as cold as a few objects that were
allocated together, and the URL, the session and the pod must be loaded either way. That does not pay for 1,200 lines with a second copy of the checks that keep the pod limit.

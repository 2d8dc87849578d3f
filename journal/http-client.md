# The HTTP client toward pods

## Problem
A node sends 60,000-120,000 requests/s on four event loops that also run queries. The aim was 6 µs of CPU per request
over HTTP/2. It is missed: the best figure below is 11.5-13.3 µs.

## Method
`FetchBenchmark` against `BenchmarkServer` (both in the fetch module's tests), each pinned to four cores of a 32-core
virtual machine whose other cores were busy; JDK 25, G1, 2 GB heap, loopback. Open loop over 64 origins: visits of three
documents to random pods, 1,500 tokens of 600 bytes, uncacheable 1 KB responses after 20-400 ms. Figures are the client
process's CPU per request less JIT compilation, over 4 s after 7 s of warm-up, with garbage collection, SHA-256 and the
load generator included. Loopback charges the server's receive path to the sender. Ranges are three alternating runs.

## HTTP/2
The alternative is a bare client on Netty's `Http2ConnectionHandler`, with tuned HPACK and the same 8 ms flush, but no
limiter, cache or timeouts (`NettyHttp2Fetcher` in commit 6ed0c88). The chosen client keeps Netty's frame reader and HPACK
decoder, and has its own stream table and request encoder.

| Client | 60,000/s, server flushes every 2 ms | 120,000/s, every 8 ms |
| --- | --- | --- |
| Netty's connection handler alone | 25.0-25.8 µs | 16.1-16.4 µs (two runs) |
| Whole fetcher, flush interval 8 ms | 22.9-24.1 µs | 14.3-15.8 µs |
| Whole fetcher, flush interval 0 | 24.7-27.5 µs | |
| Whole fetcher, parallel collector | | 13.3-14.8 µs |

So the whole fetcher costs a little less than Netty's handler alone; a much larger gain had been expected. A profile at
60,000/s shows why: system calls take 33% (sleeping and waking 12%, sending 10%, receiving 9%), threads outside the event
loops, mainly garbage collection, about 10%, HPACK decoding 6% and SHA-256 3.5%. The rest is flat and falls on trivial
accessors, which suggests cache misses on objects last touched 200 ms earlier. An own HPACK decoder could not gain much.

**Batching.** The interval cut flushes per request from 0.27 to 0.12 (0.06 at 120,000/s) and added 4.3 ms per request.
Its CPU gain is small here, where the generator already submits every 5 ms and a packet is cheap; it is kept for networks
in which a packet costs tens of µs. Below 3,000 requests/s per loop there is no delay.

**Tokens.** Indexing a token by object identity brings a request to 250-310 bytes, against 885 over HTTP/1.1. At
120,000/s it is 510 bytes: a batch then interleaves more tokens than the default 4 KB table holds. The encoder uses up to
32 KB if the server offers it.

**DPoP.** With a native ES256 proof per request: 57 µs at 30,000/s (one run).

## HTTP/1.1
At 60,000/s: 40 and 46 µs with epoll, 38 and 47 µs with Netty's io_uring transport (two alternating pairs; the first
while a backlog from the warm-up drained, the second after 16 s of warm-up). That is a tie, and with io_uring a write
completes later than its call, which widens the gap after the authority check. epoll stays.

Without JIT compilation, system calls are half of the profile, `send` alone 40%, and Netty's response decoder 5%. So the
decoder stays, and only requests are encoded by hand.

**Eviction at the descriptor limit.** The first rule closed any connection that had been idle for 20 ms if another origin
needed one. Under overload the origins evicted each other in turn, and closing and connecting took over a fifth of the
CPU. Offered 90,000/s with 17,500 connections, it served 27,600/s. With 500 ms for origins that already have connections
it served 69,100/s, and 71,900/s once a starved origin could again evict early from one without a queue (one run each).
The limit for 210 ms responses is 83,000/s.

**Small listen backlogs.** A dropped SYN costs a second. Replacing a plain connection attempt after four times the last
connect time (at least 50 ms) shortened cold bursts, one run each:

| Server | Requests | Before | After |
| --- | --- | --- | --- |
| JDK `HttpServer`, default backlog | 9,000 | 7.9 s | 5.6 s |
| Python `ThreadingHTTPServer`, HTTP/1.1 | 1,500 | 5.5 s | 3.3 s |
| the same, HTTP/1.0 | 1,500 | 18.9 s, one failure | 8.4 s |

## After the first profile on separate machines
There the fetch module took 19% of a node's CPU, of which cache lookups and stores were 2.4 points, and the network
charged per wake-up rather than per packet. Changes:

- Ticks fall on multiples of 10 ms (5 ms at medium load) of the monotonic clock, so all loops send in one burst, and a
  busy loop takes new requests only then. Urgent requests bypass both waits.
- The cache is consulted only for URLs in the history, and a busy loop no longer stores small credentialed responses.
- The limiter uses a plain array, pods are dropped up to a second earlier, and the last RDF content type is remembered.

Together, at 120,000/s with a 10 ms interval on both sides: 13.8-14.2 µs before, 11.5-13.3 µs after. They were not
measured singly, and the benchmark has no cacheable responses, so it does not show the change of admission.

## Packets and bytes
On the virtual machines a user-space tunnel charges for packets and bytes. So the benchmark ran through a TUN relay, on two event
loops, with slow, stalled and resetting pods. Versions ran side by side while the other cores were busy. CPU is that of the event
loops per document, and differs by up to 7 µs between runs over HTTP/1.1.

| Change | Effect | CPU, µs |
| --- | --- | --- |
| HTTP/1.1, 14,000 documents/s: `TCP_QUICKACK` off, so that the next request acknowledges a response | 20,100 packets/s sent, then 16,500 | 42.6, then 43.4 (one pair) |
| Also: writes on the tick, intrusive lists of idle connections, no exception per close | 0.5-2 ms later | 38.6-45.2 before all, 39.5-42.4 after |
| HTTP/2, 44,000 documents/s: deferred requests in reverse order, and no routing decision where it cannot differ | 492-497 bytes sent per document, then 390-392 | 12.4-12.9, then 11.9-13.0 |

No CPU gain is established. The first row also delayed the handshake's last acknowledgement, about 900 packets/s. That part was
removed: it let more half-open connections past a full accept queue, and Python's server then took twice as long and lost requests.

A 4 KB HPACK table holds about six tokens, and each write has one request per pod, so a batch sent most tokens once per write.
Reversing the order begins each write with the tokens that are still indexed. Ending a write before it evicts them cut 442 bytes to 334 at a
flush interval of 20 ms, but the extra writes cost what the tunnel would save (11.4-11.5 µs, then 11.6-11.8, in the two undisturbed
pairs of three). That was not kept.

**Where HTTP/1.1 spends its time.** Replacing connections is 30%, about 200 µs each, because 6% of the requests meet a failing pod and
HTTP/1.1 cannot cancel a request otherwise. System calls are about 45% in all. Replacing Netty's channels and decoder with bare sockets
was estimated to save under a quarter, and would need a second path for TLS. It was not built.

**DPoP.** The native ES256 signature is 87% of a proof's cost, the random `jti` 4% and JSON 3%. Nothing was changed.

**Coalescing wake-ups** (`WakeupLimitingEventLoop` in commit b8b82c7). Sleeping and waking were about 8% of a node's profile, so a
busy loop was made to poll only every 2 or 4 ms. On 24 machines a node then used 1.74 and 1.71 cores, against 1.73 and 1.75 without.
It was removed.

## Counting HTTP/1.1's system calls
One node on three cores served 2 homepages/s from a simulator on loopback, and 0.8-1 with TLS and DPoP. `perf stat` counted on the network
loops, and async-profiler sampled them after a minute. Versions ran side by side, once each, on an overloaded machine: code that had not changed
differed by up to 10%. Figures are per request.

| Part | Plain, µs | TLS and DPoP, µs | Count, plain |
| --- | --- | --- | --- |
| `send`, two thirds of which is the server's receive path on loopback | 18.6 | 19.8 | 1.0 |
| `recv` | 3.0 | 3.0 | 0.93: no second reads |
| Sleeping and polling | 6.2 | 7.7 | 0.05 context switches |
| `TCP_QUICKACK` | 2.4 | 2.9 | 1.0 |
| Connecting and closing | 6.8 | 8.8 | 0.043 connections of about 16 system calls |
| Netty's pipeline, encoding and decoding | 14.2 | 22.7 | |
| Scheduler, cache and parsing | 16.0 | 19.8 | |
| TLS, mostly handshakes | | 44.1 | |
| DPoP | | 26.3 | |

All `epoll_ctl` calls belong to connecting and closing, and `TCP_INFO` is read only for overdue requests. New connections equal the
timeouts (0.037) plus the resets (0.006), so the pool adds no churn of its own until it reaches the descriptor limit. Sessions are resumed:
no sample fell into certificate validation. So little was left to remove:

| Change | Effect | Kept |
| --- | --- | --- |
| `TCP_QUICKACK` only after 35 ms of idleness, before which Linux has not left the delayed mode | 1.0 calls, then 0.5-0.7; 2.5 µs, then 1.1 (2.8 and 1.1 with TLS) | Yes |
| DPoP: a `Signature` per thread, hashing in Java, streamed JSON, random ids drawn in bulk, the JDK's Base64 | 27.9 µs, then 24.6, of which the native signature is 20.9 | Yes |
| Reading up to 64 ready sockets first, then prefetching and processing their responses, as over HTTP/2 | 69.6 µs on the loops, then 67.6, but unchanged parts fell as much | No |
| `-Djdk.tls.namedGroups=x25519,secp256r1,secp384r1` | TLS 46 µs, then 36, despite a third more connections | No: it gives up the post-quantum key exchange for connections that carry credentials |

io_uring was not tried again. It would save the entry into the kernel, not TCP's work, and it had tied before. These changes cannot
bring 70 µs per document down to 50: a send, a receive and a new connection per failing request are what HTTP/1.1 costs.

## Churn after a burst
The pool did add churn of its own. Two nodes of two cores were offered 3 homepages a second over plain HTTP/1.1, from a simulator on one core of a busy machine. They opened 0.13 connections per request,
where timeouts explain 0.046. The simulator was far below its descriptor limit, but took about a second to accept a query's burst of connections. `AcceptQueueMonitor` took that for a connection
limit and closed the idle connections, so the next query needed another burst.

| Idle connections are closed | Opened per request | Connecting and closing, % of the network loops | Network loops, µs per document |
| --- | --- | --- | --- |
| During any backlog | 0.134 | 14.7 | 63.9 |
| Once a connection has waited for 1 s | 0.107 | 13.4 | 67.6 |
| After 1 s without an accept, or a wait of 3 s (97daaea) | 0.062 | 8.8 | 65.3 |

Each row is one run, and the machine's load rose between them, so **no gain in total CPU time is established**. The price is a later reaction to a real limit. With 4,000 descriptors for the simulator,
cold nodes refused 68-82% of the queries in both versions. In two pairs of runs, before and after:

| | First pair | Second pair |
| --- | --- | --- |
| Accepted queries | 33, 21 | 35, 34 |
| 90% of the rows over the floor, p99 | 1.52, 1.17 | 1.72, **5.11** |
| End over the floor, p99 | 1.80, 1.74 | 1.68, **2.61** |

The change was reverted, since it may degrade accepted queries and its gain is unproven.

Limiting the network loops to a wake-up every 2 ms was tried again, on one of the two nodes. It left 0.11 context switches per document, and sleeping and polling took 6.7 µs against 5.9.
The socket write remains a fifth of the loops' time, and the profile showed no scan of the connections.

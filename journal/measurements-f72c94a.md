# Measurements of f72c94a

The target is 400 homepages a second on 60 nodes within all bounds of the score. **It is not
met.** Sixty nodes serve 399 a second for ten minutes with verified answers, at 34 µs of CPU per document, but outside the three
p99 latency bounds and with 0.19% `busy`. The highest measured rate within all bounds is **250 a second**, also for ten minutes and verified.

The runs on 60 and on 6 nodes are from earlier commits, and correspond to `--target-delay 20ms` and `-XX:+UseG1GC`. Today's defaults [trade throughput
for latency](#overload), and have not run on 60 nodes. Expect `busy` well before 400 a second there.


## Setup

| Part | Value |
| --- | --- |
| Nodes | Virtual machines with 4 cores (AMD EPYC) and 16 GiB; JDK 25, 10 GiB of heap. Three further machines run the coordinators |
| Network | Mutual TLS between nodes; TCP CUBIC. Packets pass a user-space tunnel (MTU 60,000) that takes over one of a node's four cores |
| Hosts | Shared. A node loses 0-25% of its time to the host, and speeds differ between machines and between runs |
| Pods and clients, at 60 nodes | 32 simulator machines of 3 cores, with 2 million pods on 64 origins; 3 generators of 8 cores |
| Workload | The reference world, over plain HTTP/2 unless stated: 8,600 documents read per homepage |
| Commit | 7f9844d unless stated. Every figure is measured, and comes from one run unless stated |

Processes start as in operations and benchmarking, with these options:

```sh
ltq simulate --hosts "$POD_HOSTS" --process-index "$I" --bind 0.0.0.0 --threads 2 --output-dir pods
LTQ_JAVA_OPTS='-Xms10g -Xmx10g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders' \
  ltq node --config pods/node.properties --shards-per-origin 8 --balance-shards --direct-origin "$POD_ORIGINS" ...
ltq bench --server "$NODE_URLS" --coordinator-metrics "$COORDINATOR_URLS" --world "$CONTROL_URL" \
  --rate 400 --warmup 240 --duration 600 --sample 540 --generators 3 --generator-index "$I" --start-at "$TIME" ...
ltq bench score records --floors 40000
ltq verify records
```

The three node options are not defaults. Six-node clusters used only `--direct-origin`, and only over HTTP/2. The compiler and the
cache need about three minutes at the full rate, and latency is worse until then. CPU time is that of all nodes and coordinators,
without the tunnel.

## Sixty nodes

Latencies are ratios to each query's floor, as median / p99, for a random sample of 7,000 to 40,000 queries. The median floors are
0.5 s, 1.4 s and 5.8 s.

| Offered per second | Warm-up + measured, s | Served | `busy` | µs per document | First result | 90% of rows | End | Cache hits | Requests per homepage |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Bound | | | 0.1% | 50 | / 1.5 | / 1.5 | 1.25 / 2 | | |
| 250 (3d6e407) | 340 + 600 | 250 | 0 | 40 | 0.58 / 1.29 | 1.05 / 1.47 | 1.03 / 1.43 | 33% | 6,530 |
| 250 | 60 + 600 | 250 | 0 | 40 | 0.61 / 1.39 | 1.07 / **1.52** | 1.04 / 1.52 | 33% | 6,517 |
| 300 | 40 + 60 | 301 | 0 | 37 | 0.71 / 1.46 | 1.14 / **1.57** | 1.05 / 1.45 | 35% | 6,350 |
| 400 | 240 + 600 | 399 | **0.19%** | 34 | 0.77 / **2.13** | 1.22 / **1.90** | 1.12 / **2.23** | 35% | 6,240 |
| 800 | 30 + 40 | 390 | 51% | 34 | 0.94 / **3.16** | 1.31 / **2.59** | 1.18 / **2.04** | 36% | 6,194 |

The runs with a short warm-up followed the one at 400 on the same processes. Coverage was at least 99.95%, and the simulator's busiest
event loop at most 41% used. No node had more than 10.8 GiB resident.

The run at 400 read 3.42 million documents a second. All 308,716 accepted queries ended, 541 sampled answers verified in full, and no
pod exceeded its limit in 1.93 billion requests.

The limit is the machines' CPU. At 400, the node's process gets 1.9 of 4 cores, the tunnel and the kernel about 1.1, and the host 0.1.
On average 0.8 are idle, but half that on the slowest machines, and every query waits for those. Young collections of about 150 ms add to
the tail. See [journal/sixty-nodes.md](sixty-nodes.md).

## Faults

| Fault at 400 a second on 60 nodes | Queries running | Resumed | Added time: median, p99 (target 5 s), maximum |
| --- | --- | --- | --- |
| A node paused for 10 s | 2,617 | 100 | 1.8 s, **5.9 s**, 11.6 s |
| A node killed | 2,507 | 43 | 1.1 s, **6.5 s**, 11.5 s |

That record verified. So did one of three nodes and three coordinators on separate machines (3577955), at 5 homepages a second in the
`healthy` and `live-edits` world. Within 155 s it had packet delays of 2 s and 1.2 s, a partition, a one-way partition and a power loss of all six. Of 756 queries,
166 got `busy` and the other 590 were complete, with a p99 of 35 s.

## Scaling

Offered 80 a second, six nodes served 42.8, or 7.1 each. Sixty served 6.5 each of 800 offered, which is 91% of that.

## Overload

Five nodes of four cores (4d444be, JDK 25) ran on one otherwise idle machine of 32 cores, over loopback and without a tunnel. The two collectors
alternated three times. G1 had `NODE_JAVA_OPTIONS=-XX:+UseG1GC` and 350,000 pods.

```sh
export POD_COUNT=300000 SIMULATOR_CORES=6 GENERATOR_CORES=6 NODE_OPTIONS='--direct-origin POD_ORIGINS'
benchmarks/overload/run results 700:100:35
```

| Offered per second | Collector | Served | First result, p99 | 90% of rows, p99 | End, p99 | `busy`, p99 in ms | µs per document |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 700 | Shenandoah, the default | 54, 55, 58 | 1.22, 1.12, 1.22 | 1.36, 1.41, **1.56** | 1.53, 1.41, 1.48 | 7, 6, 7 | 32, 31, 29 |
| 700 | G1 | 68, 65, 72 | 1.35, 1.39, 1.34 | 1.48, 1.46, 1.49 | 1.52, 1.46, 1.49 | **89, 80, 94** | 26, 27, 25 |
| 700 (4b215a4, a contended host) | Shenandoah | 58, 46, 52 | 1.19, 1.31, 1.24 | 1.41, 1.45, **1.56** | 1.44, 1.38, 1.44 | 7, 26, 7 | 30, 32, 31 |
| 160 (35593b9, another host, 400,000 pods) | Shenandoah | 59, 61, 59 | 1.28, 1.19, 1.26 | 1.45, 1.39, 1.39 | 1.40, 1.38, 1.41 | 8, 8, 7 | 28, 28, 28 |

Cache hits were 29-31%, a homepage took 6,650-6,950 requests, and sampled coverage was at least 99.97%. The simulator was not saturated; at 160 it
was 34% used. Offered 1.1 times the first row's rate, the default refused 4-14%, so overload keeps over 90% of the capacity.

Eight seconds after an idle gap, with partly expired caches, a load of 800 gave 1.63, 1.53 and 1.46 for 90% of the rows. With G1 and `--target-delay 20ms`
(21961cf), two undisturbed runs at 160 served 87-90, at 2.7 for the first result and 2.05 for the rows.

## Hub queries

The same layout (4b215a4 and the same throttle on 3485a15, 150,000 pods) ran `benchmarks/hubs/run results 30:100:40` four times. Fifty hub queries arrived
at once beside 30 homepages a second. Those of each run's first burst all ended within 42-59 s. Coverage was at least 99.97%.

| The hub queries' template | First result, p99 | 90% of rows, p99 | End, p99 | `busy` |
| --- | --- | --- | --- | --- |
| No hub queries (3577955, six intervals) | 1.07-1.49 | 1.43-1.49 | 1.40-1.54 | **0.33%** once, on a contended host |
| New | 1.22, 1.26, 1.36, 1.19 | 1.47, 1.43, 1.48, 1.42 | 1.46, 1.44, 1.48, 1.47 | **0.67%** once |
| Known | 1.10, 1.11, 1.22, 1.13 | **1.51**, 1.49, **1.54**, **1.55** | 1.41, 1.51, 1.53, 1.41 | 0 |

A burst just after an idle gap was [worse with an earlier throttle](expensive-queries.md), as was G1. Neither was repeated.

Homepages that follow the hub without going through it took 3% less, 2% more and 4% more CPU time per document than others, in three runs of four
alternations. Single alternations differed by up to 19% either way.

## Protocols and variants

Six nodes, for 60 s after 150 s of warm-up. A lower rate raises the cost per document. Coverage was above 99.96%.

| Case | Offered, served per second | µs per document | p99: first result, 90% of rows, end | Requests per homepage | Cache hits | Simulator use |
| --- | --- | --- | --- | --- | --- | --- |
| HTTP/2 | 20, 20 | 41 | 1.16, 1.49, 1.46 | 7,055 | 28% | 19% |
| HTTP/2 with TLS | 20, 20 | 43 | 1.21, 1.46, 1.50 | 7,094 | 28% | 24% |
| `all-private` | 20, 20 | 45 | 2.17, 1.89, 1.52 | 9,286 | 0% | 25% |
| HTTP/1.1 | 20, 15.8 | **70** | 2.29, 2.02, 1.62 | 7,159 | 27% | 35% |
| `all-private`, HTTP/1.1, TLS, DPoP (pods verified 1% of the signatures) | 10, 6.5 | 198 | 3.37, 2.13, 1.72 | 9,513 | 0% | 51% |
| `origin-per-pod` (27ced35), with three nodes and the pods on one machine of 8 cores, for 40 s | 2, 2 | 217 | 1.14, 1.83, 1.84 | 6,931 | 22% | |

The HTTP/1.1 cases need twelve simulator machines; the others had three.

## Interfaces

Seconds, from one run of `benchmarks/interfaces/run SUITE 5309` for each of `small`, `standard` and `large` (3475b26, JDK 17), on an otherwise idle machine
of 32 cores. The command and the TypeScript client include the start of their process, and the first embedded query that of the engine.

| Interface | Queries of 174, 13,231 and 79,713 documents | Resume of the last | Its manifest of 336,000 URLs | 20,000 rows | 200,000 rows |
| --- | --- | --- | --- | --- | --- |
| Embedded | 3.8, 4.9, 8.3 | | | 1.08 | 0.81 |
| Command | 4.5, 5.7, 8.9 | | | 1.67 | 3.02 |
| Command with `--server` | 3.5, 4.7, 8.1 | 1.06 | 2.93 | 1.22 | 2.75 |
| `/v1` | 3.0, 4.2, 8.1 | 0.04 | 0.58 | 0.15 | 0.66 |
| `/sparql`, JSON | 3.0, 4.2, 8.5 | | | 0.29 | 1.87 |
| Java client | 3.0, 4.1, 8.0 | 0.03 | 0.92 | 0.12 | 0.59 |
| TypeScript client | 3.2, 4.3, 8.0 | 0.40 | 1.27 | 0.39 | 1.83 |

Of 34 query shapes and syntaxes, 33 took at most 13 times as long for ten times the documents. Sorting terms of mixed types took 20 times as long.

## Thirty minutes of load

`SoakTest` (04f5f5a) offered three nodes 8 small homepages a second. Figures are medians of the sums over the nodes.

| Minutes | Live heap, MB | Direct memory, MB | Descriptors | Disk without the journal, MB |
| --- | --- | --- | --- | --- |
| 10-20 | 152.3 | 103.0 | 719 | 27.3 |
| 20-30 | 152.2 | 104.1 | 717 | 28.6 |

With full-size homepages and the default retention (842e2ae, G1), a node kept 1.4-1.6 GiB on disk, and all bounds held at 43 µs per document.

## Against version 0.1.0

The two alternated three times on the same six machines, at 20 homepages a second with default node options, for 50 s after 120 s
of warm-up. [journal/sixty-nodes.md](sixty-nodes.md) compares 0.1.0 with the first working version in the same way.

| | µs per document | First result, median ms | First result, p99 | 90% of rows, p99 | End, p99 | Coverage, 2 to 8 manifests |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 50, 50, 50 | 412, 401, 408 | 1.84, 1.98, 1.69 | 2.00, 2.04, 2.01 | 1.61, 1.54, 1.72 | 100, 99.93, 100% |
| 7f9844d | 47, 48, 48 | 245, 241, 271 | 1.24, 1.24, 1.36 | 1.80, 1.73, 1.78 | 1.54, 1.49, 1.53 | 99.86, 99.99, 99.93% |

## Known problems

- **Two violations of the pod limit were not reproduced in their original setting:** 3 excess requests in one run of `PacketDelayTest`, and
  14 in a second at overloaded HTTP/1.1 simulator machines. A likely cause of each was
  [reproduced on one machine and removed](pod-permits.md).
- **One of 535 `healthy` queries ended partial after a fault** on separate machines (4d444be), by one document. That was [not reproduced](fault-delay.md).
- **The p99 for 90% of the rows has little margin,** because queries [collide at pods](background-requests.md). Some runs
  [under overload](#overload) or [beside hub queries](#hub-queries) exceed its bound.
- **A saturated HTTP/1.1 pod server slows accepted queries.** At its connection limit they keep their documents, but miss the latency bounds. If it lacks CPU
  time, its late documents are listed as `timeout`. See [journal/http-congestion.md](http-congestion.md).

# Larger nodes, more nodes and 20 million pods

## Questions
[The mesh](mesh.md) was chosen from a model, and [the idle cost](idle-cost.md) measured inside one process. Neither 240 nodes nor 4,000 queries a second fit on one machine. Sixty machines of 8 cores answer all three questions.

1. How many homepages a second do 60 nodes of 8 cores serve, and which thread limits them?
2. Do they serve 4,000 a second under `demand`, over 20 million pods?
3. What do 240 nodes of 2 cores serve on the same machines, and what does each use while idle?

## Method
97f8f3a0 ran with default settings and JDK 25 over 20 million pods, on uniform and direct origins over plain HTTP/2. There were 3 coordinators, 7 generators of 8 cores and 32 simulator machines of 4, chosen from 8 and 35 by their stolen time.
For 240 nodes, each machine ran four, pinned to two cores each and with a quarter of its memory. Nodes lost 0.3 of 8 cores to their hosts on average.

| | 60 × 8, `query` | 60 × 8, `demand` | 240 × 2, `query` |
| --- | --- | --- | --- |
| Warm-up + measured, s | 130 at a lower rate, then 45 + 30 | 40 + 20, after that | 110 + 30 |
| Offered per second | 800 | 4,000 | 600 |
| Served | **616** | **2,199** | **About 150** |
| Accepted in the median second | 786 | 2,487 | |
| CPU time per document, µs; per homepage, ms | 36.0; 304 | 107; 113 | |
| p99 ratio: first result, 90% of rows, end | 11.7, 6.23, 2.62 | Meaningless; see below | |
| Idle cores of 8 | 3.4 | 2.3 | |
| Record | Verified; void | Void, and failed one check | Not scored |

## Eight cores
**A document costs as much as on four cores, and no thread was saturated.** The six network loops ran for 1.13 cores, and the four peer and four query loops for 0.72 and 0.56. They waited for a core longer than they ran, beside 3.4 idle ones.

The cluster accepted all 800 a second for 15 s at a time. One simulator paused for up to 800 ms, and had over half of the late queries' waits. At that moment all nodes refused everything as overloaded for 8 s, at a utilization of 0.3.
Three or four nodes on busy hosts handed over all their pods because their lease renewals took over 100 ms, became fast because they were idle, and took the pods back after 8-10 s. One did so three times in 50 s.

## Four thousand a second under demand
The nodes accepted about 3,000 a second for 15 s, at a utilization of 0.7, before admission cut the rate to half.

**The generators were overloaded,** at 570 queries a second each. Responses reached them seconds late, so they took 61% of the streams for silent and resumed them, which nearly doubled the API's cost per homepage. One generator fell 90 s behind.
The nodes were stopped for the next run while that one still had 5,000 queries open, so the record fails the check that every accepted query ends. No other generator met a stopped node, and the other eleven checks passed.

At [101 ms per homepage](zones-at-full-size.md#demand), 4,000 a second need 404 of the 480 cores before the tunnels' 70 or more. The target needs a cheaper homepage, and twice as many generators.

## 240 nodes
**They no longer collapse, but serve a quarter of what 60 do,** where 70% is the aim. All were ready within a minute, and queries ended after 6.5-12 s on average.
One generator began 10 s late, so the records could not be merged. The figures come from the metrics of every fourth node, and nothing was verified.

| Measured on one node | |
| --- | --- |
| Requests served for peers, per second | 2,500 |
| Flushes to peers, per second | 2,100 |
| Requests to pods, and flushes to them, per second | 2,000 and 1,200 |
| The peer loop; both network loops; the compilers, in cores | 0.16; 0.15; 0.15 |

- **Admission set the rate.** The median node's delay to its peers was 5-20 ms at any load, against a target of about 9, so the window stayed near its minimum at a utilization of 0.4. The other queues were empty.
- **Nothing is batched at this size.** A flush carries about two messages, so a document costs several times what it does among 60 nodes. The model of [the mesh](mesh.md) predicted that, and its advice stands: use larger nodes.
- Leases lapsed about once a second somewhere in the cluster, and pods were handed over for slow renewals 32 times.

**Idle,** the 240 nodes used 0.22-0.63 cores each, from 8 to 23 s after the last was ready. Half a minute after the load, the four nodes of one machine used 0.07-0.09, against an aim of 0.1. 0.3.0 used 0.95 soon after its start.

## Mistakes in these runs
A first load was lost, because four generators needed over 30 s to touch their heaps and missed the start. Two machines computed another start time for the last load than the others. Pass one start time to all, and check the generators' logs right after it.

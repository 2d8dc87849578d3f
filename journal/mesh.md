# A mesh for hundreds of nodes

## Problem

Every query reaches every owner, so all of a node's connections are busy, and each flushes once per interval. With more nodes, either the packets per node or the
interval must grow. The budget was 3,000 flushes a second for a node of any size, which gave 20 ms at 60 nodes, 40 ms at 120, and the cap of 50 ms beyond.

## Method

This is a model and arithmetic; no cluster of these sizes ran. `WorkloadModel --rate 20 --warmup 45 --duration 100 --confirmation-ms 30` ran 2,038 homepages
with free CPU, once for each `--hop-ms`. A hop is taken as half of each interval on its path plus 5 ms, and as twice that for a background request.
The model exempts no urgent request from the interval, and has no stolen cores or queues. At the 15 ms that stands for today's 60 nodes, it gives
1.41 and 1.41 where [they measured](where-the-time-goes-paced-loops.md) 1.87 and 1.66, so only the differences between rows mean something.

## Options for 960 cores

| Layout | Connections per node | Interval, ms | Flushes per core and second | Hop, ms | p99: first result | 90% of rows |
| --- | --- | --- | --- | --- | --- | --- |
| Full mesh, 60 × 16 cores | 59 | 10 | 370 | 10 | 1.19 | 1.37 |
| **Full mesh, 120 × 8** | 119 | 20 | 740 | 15 | 1.41 | 1.41 |
| The same with the old budget | 119 | 40 | 370 | 25 | 1.77 | 1.49 |
| Relays on a grid of 16 × 15, 240 × 4 | 29 | 10, twice | 725 | 20 | 1.55 | 1.42 |
| Full mesh, 240 × 4 | 239 | 50 | 1,200 | 30 | Above 1.77; not run | |
| The same at 20 ms | 239 | 20 | 2,990 | 15 | 1.41 | 1.41 |

The bound is 1.5. The first result pays for the interval, about 0.04 per millisecond of a hop, and the rows hardly do.

- **Relays** bring 240 small nodes near the bound, but seven of eight messages then pass a third node's peer loop, which takes 5.9 µs of a document's 28. A slow or
  failed relay would delay about 200 pairs of other nodes, so routing around it, and fault delay, would need a second mechanism.
- **240 nodes at 20 ms** send four times the packets per core. A flush cost about 50 µs in the peer loop alone, so that is 0.6 cores of four before the kernel's share.
- **A smaller group of owners** shortens only the executors' lists. Each of 60 owners would have 180 connections, and the owners' part of the work, about half, would
  lie on a quarter of the cores. Giving them larger machines is the first option again.

## Decision

The mesh stays full, and nodes grow with the cluster. The budget is now 750 flushes per core and second, which changes nothing for nodes of four cores or fewer.
A cluster keeps the interval of 20 ms with up to about 18 nodes per core of a node: 75 of 4 cores, 150 of 8, or 300 of 16. The last has twice the 2,400 cores
that 4,000 homepages a second need at today's cost. Beyond that, relays are the next step.

## Not known

Whether one node uses 8 or 16 cores as well as two or four small ones do. The only run with 8 cores, [of 0.3.0](where-the-time-goes.md), served no more than with 4 and was void.
The log's single commit thread and `RequestWindow.OWNER_CAPACITY` do not grow with the cores.

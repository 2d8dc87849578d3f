# Scoring a fault against a paired run

## Problem
A query's added time was its duration minus its floor times the median ratio before the fault. That includes the ordinary tail: in the workload model,
its p99 is 3.5 s without any fault, so it could not show whether a fault adds less than 3 s.

## Options
They were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| Subtract the same percentile of an interval without a fault | Other queries, so a few slow ones decide the difference |
| Two runs with one load seed | The failing pods follow the wall clock, so the same query would wait for a timeout in one run only |
| The same in the `healthy` world | Hides the main cost of a failover: requests to stalled pods that start again |
| The same, and the schedule of failing pods counts from each run's start | Chosen. A query has the same viewer and floor in both runs |

The score refuses two runs that differ in seed, rate, rule, world or schedule.

## The test bed
`benchmarks/faults/run` gives each node a network namespace and calls the steps of `benchmarks/cluster/run` in it, so nodes use mutual TLS and their default settings.
Each run gets a new cluster of the same age, since a shared one would carry the first run's caches and compiled code into the second.

The kernel at hand had no `netem`, so the delay comes from the fault tests' relay. That is a Python process, and its highest packet rate was not measured. The first node is behind it in every run, the control included.
A slow node is stopped by signals for half of the time. Unlike on a machine that loses its cores, its kernel keeps acknowledging packets.

## Measurements
Only three cores were available, so these runs test the method and say little about a cluster at its capacity. All processes shared them, with the first-tier compiler only.

Eight nodes saturated them at 3 queries a second. Both runs were void, and the queries that ended *before* a kill differed by 1.6 s at the median. That row of the report thus shows when a pair is worthless.

The following runs had five nodes at 8b12278e, homepages reduced to five follows, and 2 queries a second for 45 s. There was one run of each, against one control. Each row has about 50 queries: those that ran at the fault or arrived
in the next 30 s. So p99 is the slowest one. All records verified, and no query was refused or lacked an end.

| Added seconds: median / p99 | 90% of rows | End |
| --- | --- | --- |
| **No fault** | 0.02 / 0.10 | 0.01 / 0.12 |
| Two nodes lose half of their time | 0.16 / 0.54 | 0.54 / 1.31 |
| One node's packets are delayed by 200 ms | 0.06 / 1.21 | 0.06 / 1.66 |
| A node joins | 0.15 / 1.36 | 0.13 / 3.51 |
| Nodes restart in turn; the load ended after two | 0.08 / 0.33 | 0.11 / 2.74 |
| A node is paused for 10 s | 0.11 / 2.76 | 0.20 / 6.41 |
| A node is killed | 0.02 / 1.07 | 0.05 / 3.14 |

The queries before the fault, on a cluster that was still cold, differed by up to 0.75 s, so differences below that mean little here. A starting node also took the shared cores from the others.

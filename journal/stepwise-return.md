# Returning shards in steps

## Problem
The shard table kept naming an absent node, so a restarted one got its whole share with an empty cache and without compiled code. It fell 200-650 ms behind, admission refused queries, and the balancer took the shards away again.

A lost zone's shards moved three times on 60 machines: to the survivors by hashing, into new ranges 15 s later, and after the return from any survivor to the cold nodes. Dips recurred for 35 s.
A new node's steps also proved nothing, because its ten samples passed before it had received any shard.

## Options
| Option | Verdict |
| --- | --- |
| A share in each registration, which the selection of owners applies | Not built. It would also serve a cluster that only hashes, but changes the stored view and adds states to the handover |
| Remove a node's ranges when its join is granted | Not built. It ties the supervisor's batches to the planner |
| The table forgets absent nodes, and a node far below its target takes unassigned shards first | Chosen. Forgetting changes no owner, and the return moves only the shards that the absence moved |

A node that returns gets its part of the hashed shards at once: a third of a share after a zone's loss, and almost nothing after a single restart among 60. Its weight is then 0.25, 0.625 and 1, each after 15 samples without delay.
Increases wait for the end of a round, so the nodes of a zone share their handovers. Unassigned shards get ranges for the sake of origin affinity only once the members have been the same for 60 s, or if [one stalls](shard-balancing.md#what-twenty-one-machines-corrected).

## A rolling restart
Six real nodes had one core and 1.8 GiB of heap each. They were offered 26 homepages of 25 follows a second from 16 origins, at a utilization of about 0.5. After 150 s, they were drained and restarted in turn within 240 s, each as soon as the one before was ready.
Each row is one run on a new cluster, with the same arrivals and failing pods. The records were scored but not verified.

| Version | `busy` | p99 ratios: first result, 90% of rows, end |
| --- | --- | --- |
| df5edb0a | 28.3% | 2.07, 2.25, 2.08 |
| Steps that count only samples from 7 s after any change of the layout; no limit on the mean weight | 7.1% | 1.78, 1.96, 1.89 |
| **Chosen:** steps that count all samples | 12.4% | 1.80, 1.90, 1.85 |
| The same with the admission of 33ee074d (7eb489a7) | 6.3% | 1.90, 1.97, 1.86 |

The second row had fewer refusals, but the layout changed so often that restarted nodes stayed at a quarter for two minutes. The oldest node then owned 2.5 times its normal share of the busy shards, against at most 1.7 in the third row.

**The required 0.1% is missed.** A node of one core shares it with its compilers for two minutes, so three of the six were cold at any time. Warm nodes had bursts of 200 ms too, at the same times in every run, which admission answers with refusals. No control ran without restarts.

## Limits
- A cluster with fewer than eight named origins has no table until a node is slow, so a node joins it with its whole share.
- A node that is absent for less than a round of 7 s stays in the table.
- Without load, steps follow each other, so a node may reach its full share while it is cold.

# Link priority

## Problem

With enough budget and time, the order of requests does not change the answer. Under `maxDocuments` or a deadline it
decides which rows the user gets. In discovery order, one followed hub cost a homepage 298 of its 388 rows.

## Options

- **FIFO** requests every link when it is found.
- **Fair share** does the same until the query has found more links than half its budget. Then it takes the deepest link
  first, rotates between suppliers, limits the open requests to a sixth of the budget, and holds half the budget back
  from a hub's descendants while other requests are open (`FairShareFrontier`).
- **Result yield** is fair share, with ties in depth broken by the supported rows per link of the nearest subtree that has
  any.

All three are in the code, selected by `EngineConfig.linkPriority`.

## Measurement

`LinkPriorityBenchmark`, in the engine's test sources, runs the real engine on a simulated clock, so the figures repeat
exactly. The world has 1,000 friends and about 9,000 documents, delays of 20-400 ms, and one friend in twenty timing out
after 3 s. A row needs a chain of four documents, and rows cluster in a tenth of the pods. The hub adds 200,000 posts. CPU
time and the pod limit are not modelled. Each figure is the mean of five seeds; the percentiles are of the rows that
the run itself found.

| scenario | priority | rows | friends' rows | 50% of rows, ms | 90%, ms | end, ms |
| --- | --- | --- | --- | --- | --- | --- |
| defaults | all three | 388 | 388 | 891 | 1,129 | 3,231 |
| deadline 1 s | all three | 273 | 273 | 816 | 957 | 1,003 |
| budget 3,000 | FIFO | 43 | 43 | 628 | 781 | 3,231 |
| | fair share | 79 | 79 | 919 | 1,237 | 3,231 |
| | result yield | 78 | 78 | 930 | 1,248 | 3,231 |
| budget 6,000 | FIFO | 139 | 139 | 726 | 903 | 3,231 |
| | fair share | 185 | 185 | 976 | 1,261 | 3,231 |
| | result yield | 182 | 182 | 966 | 1,313 | 3,231 |
| budget 12,000 | FIFO | 388 | 388 | 891 | 1,129 | 3,231 |
| | fair share | 388 | 388 | 988 | 1,263 | 3,231 |
| | result yield | 388 | 388 | 975 | 1,257 | 3,231 |
| budget 6,000, deadline 1 s | FIFO | 130 | 130 | 713 | 875 | 1,003 |
| | fair share | 102 | 102 | 803 | 958 | 1,003 |
| | result yield | 101 | 101 | 792 | 964 | 1,003 |
| hub, defaults | FIFO | 90 | 90 | 681 | 833 | 3,231 |
| | fair share | 2,453 | 388 | 3,372 | 3,830 | 4,096 |
| | result yield | 2,456 | 388 | 3,375 | 3,830 | 4,096 |
| hub, 10,000 requests/s, deadline 4 s | FIFO | 105 | 105 | 805 | 973 | 4,003 |
| | fair share | 1,330 | 388 | 2,604 | 3,826 | 4,003 |
| | result yield | 1,283 | 388 | 2,573 | 3,818 | 4,003 |

## Decision

Fair share is the default. It equals FIFO on an ordinary homepage, keeps every friend's row beside a hub, and finds
1.3 to 1.8 times the rows under a small budget.

It has two costs, both from the limit on open requests. A query that needs more than half its budget gets its rows 11-12%
later. Where a small budget and a deadline of five round trips bind together, it finds 22% fewer rows than FIFO.

The world was built to favour result yield, and it gained nothing. The likely cause is that a pod's first row exists only
after its deepest document has arrived, and by then deepest-first has requested the pod's other links anyway.

## Rejected on paper

- **Round-robin alone.** Requests are not scarce, only the budget is. A hub's links would use it up before a slower
  friend's links exist.
- **A hub is a document with many links.** A list of 200 pages with 1,000 links each would pass. Counting the links of the
  whole subtree detects both.
- **One limit on open requests per query.** A hub whose links all lie in one pod would fill it at 10 requests/s and block
  the friends until the deadline. The limit is per tier.

# Moving shards away from slow nodes

## Problem

Every query needs every owner. In a run on 60 machines, one that also hosted a coordinator fell behind from about 190
homepages a second; its event loops lagged by 1.7 s when the median was 0.05 s. Admission can move queries off such a node,
but not its work as an owner.

## Options

| Option | Verdict |
| --- | --- |
| A fixed weight per node | Rejected on paper: the host's stolen time changes during a run |
| Each node changes its own weight | Rejected on paper: a handover completes only after 4 s without another change, and overlapping ones pause pods |
| The oldest member sets all weights every 15 s | Built: `--balance-shards`. It already receives every node's load report |

The signal is the queueing delay relative to the median, so a uniform overload moves nothing. A node must be slow in 8 of 10
samples, which a collection pause is not. The thresholds are guesses and were not tuned.

# The wait of a row for the log

## Problem

The p99 for 90% of the rows was 1.42-1.47 times the floor at moderate load, so any disturbance took it beyond the bound of 1.5. The slowest
queries [wait up to a second for a permit](background-requests.md), which the pod limit forces. But the median ratio was 1.0-1.1, against 0.82 in the model
with free CPU, and that difference adds to the tail.

Reading the path of a row showed three waits in series. A query cut a record every 1/24 of its age, and only once its previous record was durable. So
the new record had always just missed a group commit, and waited the whole 80 ms for the next.

## Options

Four nodes of four cores served 25 homepages a second, near their capacity, and the settings changed in the running processes. Each figure is one interval
of 20 s with about 370 streaming queries, so the medians are reliable and the p99 is not. Other load ran on the remaining cores.

| Setting; each row includes those above it | 90% of rows, median ms | Median ratio | p99 ratio | µs per document |
| --- | --- | --- | --- | --- |
| Before: the first and the last interval | 1,582, 1,544 | 1.12, 1.11 | 1.71, 1.71 | 42, 41 |
| Four outstanding appends per query | 1,473 | 1.10 | 1.60 | 41 |
| A commit every 40 ms for all records | 1,495 | 1.08 | 1.58 | 44 |
| **A record every 1/48 of the query's age** | 1,434 | 1.05 | 1.50 | 41 |

Two alternatives to the last row gained no more, and cost CPU time. Flushing to pods every 10 ms instead of 20 gave 1.06 at 43 µs. Also halving the
intervals for peers and for responses gave 1.04 at 45 µs.

With one interval, the log no longer needs [two classes of records](query-log-group-commit.md#urgent-and-deferred-records). They had saved a third of its
wake-ups, but no measurable CPU time. Wake-ups cost more on the sixty virtual machines, where this change has not run.

On a quiet machine, five overloaded nodes with G1 had a median of 1,363-1,399 ms before and 1,323-1,353 ms after, and a p99 ratio of 1.48-1.53 and
1.46-1.49. Those are three runs each, but on two hosts and at different offered rates. So the gain there is smaller.

# A soak test that fits in CI

A first draft passed only with tolerances that would hide a leak: in 150 s, the descriptors of three nodes rose from 741
to 818 and their disk from 21 to 88 MB. Other load ran on the machine during all runs below.

## What rose

One node's descriptors by kind, its files by suffix and its class histogram, over 180 s:

| Resource | Cause | Levels off |
| --- | --- | --- |
| Descriptors | Connections to the API rose from 12 to 68, because the draft created an HTTP client for every 40 queries. Connections to pods stayed at 16, and open log and index files at 2 to 12 | Within 30 s, with one client |
| Disk | The bookie's journal file rose from 1.5 to 26 MB. Entry logs stayed below 5 MB | The file is replaced at 32 MiB, which takes about 100 s at 8 small homepages a second |
| Heap | 0.46 MB in 106 s, mostly cached documents and verified tokens | Both caches expire, after at most 1 and 5 minutes |

None of these grows without bound.

## The design

- The load never stops. The draft paused for each sample, and an idle node clears state that could otherwise accumulate.
- The journal has an absolute bound, since its period is longer than a third of the short run. A smaller journal file
  would have needed a node option that only this test uses.
- The other resources are compared by their medians in the second and the last third. Running queries and checkpoints
  move single samples: over three nodes, the heap by 12 MB and the entry logs by 31 MB.
- Verifying every answer took about 20 s per sample and left three samples in a third. Now two answers per sample are
  verified, and the others must be complete.

## It fails on a leak

A temporary change kept each query, 64 KiB of direct memory per query and an open file for every fourth, and deleted no
ledger. The growth of the medians, in one run each on JDK 17; the runs with G1 still verified every answer:

| | Live heap | Direct memory | Descriptors | Disk without the journal |
| --- | --- | --- | --- | --- |
| G1, unchanged | 3.7 MB | 0.3 MB | -1 | -12 MB |
| G1, with the leaks | 16.0 MB | 28.4 MB | 224 | 54.7 MB |
| Shenandoah, unchanged | -0.3 MB | 0.1 MB | 5 | -3.8 MB |
| Shenandoah, with the leaks | 18.6 MB | 28.9 MB | 229 | 64.5 MB |
| Tolerance | 12.6 MB | 16.8 MB | 40 | 25.2 MB |

About 400 queries lie between the two medians, so the short run detects a heap leak from about 30 KB per query. The
30-minute run has the same tolerances, and so detects a twelfth of that.

## It failed on a cache

In CI the live heap once grew by 24.2 MB. The tolerances above came from two passing runs, and their samples already showed the cause: the
heap rose in steps of about 30 MB, which happened to fall into the warm-up. It levelled off at 258 MB in the short run, but at 282 MB in the long one.

Heap dumps attributed each step to the first follower of the hub on a node. Although the test sets `--cache-size-mib=4`, three caches had bounds of their own:

| Cache | Held | For |
| --- | --- | --- |
| Document indexes | 18 MB, and as much again for a user whose credential had fetched the hub | Ever, unless displaced |
| Large bodies | 9 MB | 5 minutes after the last use, and only if a later access triggered the clean-up |
| Hot documents | The same 9 MB | Its `max-age` |

Reading the hub on every node during the warm-up would have made the test pass, but left an option that does not bound the caches, and private
indexes that never expire. So the test is unchanged: the option now bounds each cache, and unused indexes expire. With 2 GiB of heap or more, the default sizes are as before.

Bounding only the first two was not enough. The median then moved by 8.2 MB as the hub entered and left the third, which a second series of dumps showed.

Twelve consecutive runs at 3485a15 passed, with other load on the machine:

| Growth of the median | Live heap | Direct memory | Descriptors | Disk without the journal |
| --- | --- | --- | --- | --- |
| Least | -0.8 MB | 0.2 MB | -10 | -1.6 MB |
| Most | 3.4 MB | 1.7 MB | 14 | 10.8 MB |

Direct memory has a step too, of one 8 MiB chunk in Netty's allocator on one node. The tolerance covers it.

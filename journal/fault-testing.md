# Fault testing

## Problem

Each part had deterministic tests against fakes of its neighbours. None showed that the promises hold for the assembled
processes, where heaps are finite, clocks disagree and libraries have timeouts of their own.

## The harness

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| Load | `OpenLoopLoad`: Poisson arrivals until the scenario ends, with the recorder and verifier of `bench` | `LoadGenerator` has a fixed duration, but a scenario waits for conditions. It also hides the running queries, so a kill could miss them all |
| Target of a fault | The node of a query that has sent a row and has over 50 documents pending | A random node is idle too often at 2 queries/s. `SeededScheduleTest` does that too |
| World | `healthy` with `live-edits`, so any partial answer is a defect | Failing pods would hide a lost document among their own |
| Partitions | One network namespace per process on a bridge, inside a user namespace. nftables drops packets at the receiver | On loopback no rule can tell the senders apart. Separate addresses also exercise mutual TLS |
| Clock jumps | libfaketime per process. The checker subtracts whole jumps from `fetchedAt` | A tolerance of an hour would turn off the freshness check |
| Timeouts | Twice the defaults | The slowest pod leaves 0.5 s of the default fetch timeout, which a starved simulator uses up. One schedule of 14 steps (seed 7, 403 queries) also passed with the defaults |

Wrong guesses about the harness:

- **Homepages test the pod limit.** At a few small queries per second they rarely fill a pod's ten permits at the moment
  of a handover. `PodSaturation` now keeps 16 pods at the limit.
- **One long query can saturate them.** It kept a ledger open, and copies are restored only in closed ledgers. A rolling
  restart of three nodes then took over two minutes. That limit of the log is documented; the saturating queries now
  last 3 s.
- **More load finds more.** Verifying a homepage of 500 documents costs about 0.2 s of CPU, so the checker took as long as
  the scenarios. The rate went from 4 to 2 queries/s after the crash and restart cases had passed at 4.

## What the cases found

The runs that found these shared their cores with other work, at a load average of 35 to 160 on 24 cores. Nodes had 768 MiB of heap.

| Case | Finding | Fix |
| --- | --- | --- |
| Wall clocks jump, then a node is killed | **An accepted query was lost.** The successor compared its wall clock with the writer's, found the query past retention and answered 404 | The wall clock expires only a process's own logs, and only if it has not stepped. Other logs expire with their ledger, on a monotonic clock |
| 40 cross products at once | **`OutOfMemoryError`.** Queries under 32 MiB were exempt from the node's total | The exemption ends at 112.5% of the total |
| The same, once one query was left | **`OutOfMemoryError`.** The limit is checked after an array has grown, and a doubling near 256 MiB needs up to three times that. Inferred from the code, not from a heap dump | Arrays over 8 MiB grow by a quarter, and a query gets at most a fifth of the heap |
| Three cross products that stream 13.8 million rows, then their status | **`OutOfMemoryError`.** Loading a log made three objects per row: 76 bytes against the query's 16 | Rows are decoded straight into their table, and may fill a quarter of a query's memory |
| 30 queries of distinct 19 MB documents | **`OutOfMemoryError`.** A query's first large body, and any index that waited for an expansion permit, were charged to nobody, on the assumption that they are one shared hub | Holders share an index's size, and the last one to leave cancels indexing |
| The same, after that fix | **`OutOfMemoryError` again.** The budgets added up to more than the heap: 56% queries, 25% bodies in transfer, 12% indexes, 10% ended queries, 6% responses | 45%, 8%, 6%, 10% and 6% |
| The same, from reading the code | A full budget for bodies was reported as the pod's `too_large` | The request is sent again |
| The first runs | The hub's 10 MB profile was listed as `timeout` on a starved node | It did not recur once the fetch timeout left out an event loop's task backlog. The tests dropped the optimizing compiler at the same time, so the cause is not proven |
| Kills and partitions | Vert.x, Curator and ZooKeeper logged errors for faults that the node handles, Curator several per second | Those three loggers are off. Any other error in a node's log fails a test |

The crash, pause, restart, disk, partition, isolation, hub, hot pod and straggler cases found no wrong answer, no
changed row, no leak and no excess request.

## Tests that asserted less than their names

A reading of the system tests against the guarantees found these gaps. The tests that close them found no broken guarantee.

| Case | What was asserted | What closes the gap |
| --- | --- | --- |
| A second crash during a takeover | The successor was killed after it had answered the resume | Twelve resumes 15 ms apart, and a kill when the first is answered |
| A crash between the last row and `end` | The node was killed after `end` | A query with one row whose traversal the pod limit prolongs by seconds |
| Power loss | Coordinators and logs separately, without queries | The same preloaded library under all six processes |
| Restored copies | Only of nodes that returned | A result is read after all three original copies are gone |
| Logs and metrics | Searched for credentials alone | Also for the content and names of private documents that fail to parse |
| A private celebrity's 7 requests/s | The busiest second | The mean over the time of demand |

The test of a coordinator's full disk first assumed that the process exits. At 0fb022c it does not: it reconnects to the leader about 43 times a
second, and the leader logs a stack trace for each attempt, 4 MB in three minutes. The test now frees the space and requires that it rejoins.

## Measurements

One run each. Three nodes without the optimizing compiler shared 8 cores with the pods and clients, while other tests
ran on the remaining cores. The latency of `busy` is in [admission.md](admission.md).

| Question | Result |
| --- | --- |
| CPU per document of homepages that follow the hub, against those of random viewers, in alternating batches of nine | 164/167, 149/144, 127/126, 111/122 and 122/124 µs: from 9% less to 3% more. The first pair, on cold JVMs, was 227/162. Viewers differ between batches, and the noise exceeds any cost of the hub |
| Small homepages at 4/s beside fifty hub queries with a budget of 4,000 documents, 2 GiB heaps | Median end 3.2 s against 2.7 s without them; 4 of 67 got `busy` |
| `private-celebrity` at 120 queries/s | 8.0 requests/s, at most 10 in a second; 240 requests for 220 users. Queries ended after 0.18 s at the median, 2.1 s at p90 and 5.7 s at most, with a deadline of 10 s |
| Duration of the tests | All 48: 9 min 49 s with the build, on 24 shared cores. `ResumeTest`: 31 s on 2 cores |

## Open

- The hub cases use a budget of 4,000 documents, not the default 50,000.
- The peer caches (up to 64 MiB and an eighth of the heap) and bodies being decompressed or parsed lie outside those
  budgets. A load that fills every one of them at once has not been tested.
- A node that reaches its peers but no pod is not tested.

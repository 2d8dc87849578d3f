# Working documents are lost to a node's fault in four simulation seeds

**Open.** At 1eaaf36c, four of the seeds 0-999 of `ClusterSimulationTest.keepsPromises` lose documents of a working pod in one query each. The answers are labelled `partial`, and no other check was seen to fail.

| Seed | Listed as | Faults while the query ran |
| --- | --- | --- |
| 444 | `deadline` | A node is 471 times slower |
| 517 | `deadline` | A node is 196 times slower, and another is isolated and paused |
| 540 | `timeout` | A node's packets to pods are delayed by 1.8 s and another's by 2.8 s; two nodes pause |
| 873 | `timeout` | A node's packets to pods are delayed by 2.3 s while it is paused, and another node is 276 times slower |

A `timeout` there reports the cluster's fault as the pod's, against the second guarantee.

The causes are not traced. All thousand seeds passed at a8209f03. Only 5dcfbff9, the larger send window, the return to the earlier admission and a change of tracing followed, but any change of timing gives every seed a new trace.
So these may be older gaps that the new traces reach. Seed 25 [once failed like the first two](../cluster-simulation.md), and the second senders' seeds 13 and 19 like the last two.

`losesWorkingDocumentsInSeedsOfOpenBug` is the expected failure.

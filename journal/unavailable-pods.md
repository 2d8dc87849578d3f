# Skipping a pod that may have recovered

## Problem
One run of the reference workload had a coverage of 99.856%, from documents skipped as `pod_unavailable` at pods that worked throughout
their query. A request that is sent just before a pod recovers times out 3 s later, and the pod's queue is skipped for 1.5 s more. Most
such losses are small, but a skipped seed loses a whole homepage, which is 0.17% of a sample of 600 manifests.

## Options
The exact rule is that of a response without a lifetime: a failure stands in only for queries that were accepted before the failed request
was sent. Three nodes served 6 homepages a second on 30,000 pods, on six cores of a busy machine. Each figure is one run.

| The rule applies to | Readable documents lost, of over 3 million | End / floor, median | p99 |
| --- | --- | --- | --- |
| No request (before) | 762; 906 | 1.07; 1.09 | 1.66; 1.66 |
| All requests | 5 | 1.20 | 1.92 |
| All requests, and an unavailable pod gets single probes, four per timeout | 0 | 1.18 | 2.12 |
| Urgent requests, a query's first 32 (chosen) | 637 | 1.05 | 1.69 |

The wrong guess was that spaced probes would make the rule free. They do at a pod that is known to fail and stays busy. But nearly every
homepage also meets a stalled pod whose permits another query took in one burst just before. Nothing is known about that pod yet, its next
permit is free 3.5 s later, and the fresh failure follows 6.5 s after the acceptance, against a median floor of 5.7 s. The probes were not kept.

None of these runs lost a seed; `PodLimitTest` covers that case. The urgent requests include the seeds and the follow lists. Any other loss is at most one followee's documents, about 86, so the sampled coverage
no longer depends on a single event.

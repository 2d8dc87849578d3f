# Measuring and verifying visits

## Problem
Reuse is the one exception to the freshness rule, and its queries depend on each other. The verifier checked each query alone, the simulator could not
change on request, and the score had no measure of `settled`.

## Posts
The simulator is a pure function of document, viewer and time, which lets the verifier regenerate any body.

| Option | Verdict |
| --- | --- |
| A schedule of posts that follows from the seed | Stays pure, but a visit posts when its previous query has ended, which no schedule knows |
| The simulator stores each post with its time, and the record holds that list | Chosen. Given the list, the world is again a function of time |

The verifier tried bodies at instants a second apart, because `live-edits` changes them once a second. Two posts can be closer, so it now also tries each post's time.

## Chains
A reused entry is checked twice. Alone, its body must be one that the viewer could get at `fetchedAt`, within `reuseSeconds`. That does not suffice for a denial:
under `live-edits` access is revoked in every second revision, so nearly any `fetchedAt` has a cause, and an engine could prolong a denial unnoticed. So each reused
entry must also equal the entry in the previous query's manifest. A visit is therefore sampled whole or not at all.

## The returning user
Running a real query first and prefetching its manifest would leave that viewer's public documents in the caches. The list comes from the world's model
of an hour ago instead, when other pods were failing. It therefore lacks the containers behind about 6% of the profiles.

The median requests of cold and prefetched pages differed by a third (305 and 200) in a run whose engine ignored `prefetch`, because feeds differ fourfold in
size and few are sampled. The bound compares requests per demanded URL, which gave 0.98 to 1.02 in five later runs.

Two defects of the load showed as slow queries. The list was empty if the user's own pod had been failing an hour ago. And 2 new posts of about 270 never appeared,
because their pod had begun to fail during the visit; such a visit now ends.

## A wrong guess
Prefetched pages settled after 1.5 s against a bound of 1.0 s. The missing containers seemed to explain that, as they need three rounds of requests. But the union of three
earlier lists still took 1.28 s. A floor for `settled` then showed that the pods allow much less:

| 4,000 queries in the model | Median | p99 |
| --- | --- | --- |
| Cold | 1.46 s | 2.14 s |
| The list of an hour ago | 0.75 s | 1.13 s |
| The union of three such lists | 0.60 s | 0.78 s |

A refresh took 1.20 s, twice `settleMs`, which led to a cause in the engine: the age of a request counted from when the rule reached its document, although its prefetch had long been open.
The report now has the floor beside each time.

## Measurements
Three nodes, the simulator and the generator shared three cores, with the first-tier compiler only, and 20,000 pods. That is far from a deployment, and with
14 to 107 queries a row, p99 is the slowest one. Times are seconds, as median / p99.

| Engine and load | Cold | Prefetched | Next page | Own post | Refresh |
| --- | --- | --- | --- | --- | --- |
| First version, 1.5 visits/s, `live-edits` | 1.74 / 2.94 | 1.52 / 2.07 | 0.77 / 1.79 | 0.64 / 1.58 | 1.30 / 2.48 |
| da49ebde, 1/s | 1.79 / 2.87 | 1.36 / 2.33 | 0.84 / 2.41 | 0.64 / 2.44 | 1.20 / 3.19 |
| 1876f6f7, which counts from the prefetch and compares dates as bytes; 1/s, `live-edits` | 1.58 / 2.58 | 1.09 / 1.67 | 0.54 / 0.95 | 0.55 / 1.31 | 1.05 / 2.41 |
| The floors of that run | 1.45 / 2.17 | 0.74 / 1.10 | 0.39 / 0.86 | 0.46 / 1.20 | 0.60 / 1.00 |
| 1876f6f7, 0.7/s beside 16 batch queries/s, of which 6 were accepted | 1.90 / 3.33 | 1.88 / 2.85 | 1.46 / 2.80 | 1.04 / 2.16 | 2.04 / 3.12 |

Each row is one run. In the third, the median requests were 194, 196, 20, 2 and 150, and 34 of 38 cold pages had 18 of their rows when they settled (96-98% in the first two).
It misses that bound and the prefetched page's median. Beside the batch queries, no interactive one was refused, but every bound on time was missed.

On the first version, with the optimizing compiler and a flight recording, those cores were saturated at 1.5 visits a second, and p99 rose to 7-12 s. That recording put 44% of the query threads'
time in the filter on `dc:modified`, mostly to parse each date again, and 31% in the top-k scheduler. All records verified, one of them against the pods' request log.

## With cores to spare

Later runs spread three nodes, the simulator and the generator over 32 cores, which other work kept about fully used. They had JDK 25, 50,000 pods, and four visits a second
for 70 s after 50 s, with the same arrivals: 128 first pages of each kind, and about 270 of each later query. Each row is one run.

| Engine | Cold | Prefetched | Next page | Own post | Requests: own post | Next page, beyond its rows |
| --- | --- | --- | --- | --- | --- | --- |
| Bound | 1.8 / 3.2 | 1.0 / 2.0 | 0.7 / 1.5 | 0.7 / 2.0 | 5 | 10 |
| Floors of the first run | 1.48 / 2.02 | 0.74 / 1.09 | 0.39 / 0.63 | 0.44 / 1.17 | | |
| Before | 1.54 / 2.44 | 0.99 / 1.99 | 0.48 / 0.81 | 0.50 / 1.34 | 3 | 8 |
| [Displaced requests](settled-event.md#speculative-requests) do not delay `settled`; changed URLs are resolved first | 1.51 / 2.54 | 0.86 / 1.48 | 0.49 / 0.94 | 0.50 / 1.19 | **8** | 9 |
| Top-k waits for reused listings; the machine's load was near three times its cores | 1.72 / 2.93 | **1.12 / 2.40** | **0.81 / 2.82** | **0.80 / 2.25** | 3 | 3 |

So the earlier misses were mostly the three shared cores. The own post's p99 follows its floor, which is two requests to one pod, and in the earlier
run of 50 posts that floor was itself 2.7 s. The cold pages that had 18 of their rows when they settled were 99%, 97% and 98%.

Resolving changed URLs first made the user's own listing arrive before the reused ones, and top-k then requested its eight newest posts. A next page had always done that. With reuse, top-k now waits until the
links found so far have been offered for reuse, which takes no request.

The last row does not show what that costs, so two clusters then ran at the same time, with and without it, at two visits a second for 80 s. The machine's load was about twice its cores.

| Top-k waits | Cold | Prefetched | Next page | Own post | Requests: own post | Next page, beyond its rows |
| --- | --- | --- | --- | --- | --- | --- |
| No | 1.66 / 2.39 | 0.99 / 1.69 | 0.61 / 1.09 | 0.55 / 1.85 | **8** | 8 |
| Yes | 1.71 / 2.51 | 0.99 / 1.85 | 0.59 / 1.30 | 0.60 / 1.84 | 2 | 1 |

The second is within all bounds of the visits. Its own post is 0.05 s later at the median, as is the cold page, which the change does not affect.

**Beside a batch job.** One node and its coordinators had two cores, and the instruments ran elsewhere, with the engine of the second row. A job offered 40 homepages a second, of which 9.5 were accepted. At one visit a second for 80 s, no
interactive query was refused and every bound on time held: 1.54 / 3.05, 0.84 / 1.20, 0.57 / 0.93 and 0.51 / 0.91 s. The run before it, without the job and on a colder node, had 1.61 / 2.02, 0.97 / 2.05, 0.53 / 0.80 and 0.49 / 0.83 s.
The earlier miss had the simulator and the generator on the cores that the job filled. A cluster of several nodes was not measured beside a job.

A refresh without reuse still takes 1.0 s against a floor of 0.6 s. It has no bound; [the cause](refresh.md#visits) is known.

## At capacity

The bounds apply at half the capacity, which had not been measured. Three nodes of two pinned cores on a quiet machine were offered 30 visits a second over 200,000 pods, for 35 s after 60 s. Three runs each of 97f8f3a0 and 2a82909c
served 51-73 queries a second and refused 18-31%, so the guess of 60 visits a second was three times too high: **the capacity is about 18.** All six records verified.

A query of a visit cost 65-100 ms of CPU time, for about 265 documents. That is as much as a whole homepage under `demand`, so the feed's cost is not in its documents. Accepted next pages then took 1.2-2.1 s at the median, and every bound on time was missed.
Beside 250 batch queries a second, nearly all of those were refused, and the visits' figures hardly changed. In one such run the median own post made 224 requests instead of 2-5; the cause was not traced.

## At half the capacity

The same layout (a quiet machine with 32 AMD EPYC cores, JDK 25) was offered 9 visits a second for 55 s after 100 s. Runs without and with a job of 150 batch homepages a second alternated, which is about twice what six cores serve under `demand`.

```sh
CLUSTER_SIZE=3 NODE_CORES=2 NODE_HEAP=5g POD_COUNT=200000 GENERATOR_CORES=8 SIMULATOR_OPTIONS='--variant dated-containers' \
  NODE_OPTIONS='--uniform-origin POD_ORIGINS --direct-origin POD_ORIGINS' \
  BENCH_OPTIONS='--query feed --rule demand --sample 250 --verify --floors 1500 --traces 0' \
  bash -c '. benchmarks/pinned-cluster.sh; start_cluster run; offer_load a 9:100:55 --batch-rate 150'
```

A run has 220-270 first pages of each kind, so their p99 is about the third slowest. It has about 480 of each later query. Times are seconds, as median / p99.

| `changed` names | Batch queries accepted per second | Cold | Prefetched | Next page | Own post | Its floor | Cold pages with 18 rows |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Bound | | 1.8 / 3.2 | 1.0 / 2.0 | 0.7 / 1.5 | 0.7 / 2.0 | | 90% |
| The container; 14d06476 | No job | 1.57 / 2.38 | 0.88 / 1.69 | 0.55 / 1.02 | 0.57 / 1.24 | 0.42 / 0.87 | 97.6% |
| | No job | 1.63 / 2.95 | 0.86 / 1.60 | 0.54 / 1.16 | 0.55 / 1.34 | 0.43 / 1.21 | 97.3% |
| | No job | 1.57 / 2.68 | 0.88 / 1.77 | 0.50 / 0.90 | 0.55 / **2.19** | 0.43 / 2.12 | 97.1% |
| The container; df5edb0a | 41 | 1.56 / 2.96 | 0.86 / 1.92 | 0.60 / 1.44 | 0.60 / **2.12** | 0.42 / 2.00 | 97.7% |
| | 36 | 1.58 / 2.44 | 0.88 / 1.67 | 0.61 / 1.48 | 0.61 / 1.68 | 0.43 / 0.94 | 98.7% |
| | 33 | 1.60 / 2.75 | 0.85 / 1.80 | 0.58 / **1.55** | 0.59 / **2.32** | 0.41 / 1.80 | 94.2% |
| Also the post; 7f1e3287 | No job | 1.58 / **3.51** | 0.86 / 1.72 | 0.50 / 0.93 | 0.37 / 1.81 | 0.30 / 1.61 | 95.6% |
| | No job | 1.57 / 2.85 | 0.86 / 1.83 | 0.51 / 1.02 | 0.37 / **2.11** | 0.30 / 2.07 | 95.1% |
| | No job | 1.57 / 2.42 | 0.84 / 1.99 | 0.53 / 0.96 | 0.36 / 0.60 | 0.29 / 0.40 | 94.8% |
| Also the post; 380bda27 | 45 | 1.59 / 2.73 | 0.89 / 1.75 | 0.54 / 1.10 | 0.38 / 1.28 | 0.30 / 1.01 | 98.4% |
| | 32 | 1.60 / 2.71 | 0.89 / **2.06** | 0.60 / 1.49 | 0.40 / 1.95 | 0.29 / 1.70 | 98.2% |
| | 45 | 1.57 / 2.72 | 0.86 / 1.81 | 0.55 / 1.21 | 0.38 / 1.41 | 0.29 / 1.33 | 97.6% |

No run refused an interactive query or missed a median, a bound on requests or a bound of the score. A prefetched page made 0.87-1.09 times a cold page's requests per URL, a next page 1-3 beyond its rows, and an own post 2-4.
The nodes used 2.6-3.0 of their six cores without the job, and 4.6-4.8 with it. The last six records verified; the verdicts of the first six were not kept.

**Six of the twelve runs miss a p99,** by 3-16%.

- **The own post** follows its floor, so the pods decide it. With the container alone, the floor is the sum of two responses. An app knows its post's URL from `Location`, so the feed app and the load now name both, and both are requested at once.
  This changes the load and not the engine. It took the median from 0.55-0.61 s to 0.36-0.40 s. The guess that it would also halve the p99 was wrong: 1% of the world's documents take up to 2.5 s, so 2% of the posts still wait for one, and the floor's p99 ranges from 0.4 to 2.07 s with the sample.
- **The other three misses** are far above their floors of 0.6, 1.2 and 2.1 s, and were not traced.
  Beside the job, a next page's p99 is 1.1-1.55 s instead of 0.9-1.2 s, which leaves no margin.

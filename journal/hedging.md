# Hedging slow requests

## Problem
One response in a hundred takes up to 2.5 s. A homepage makes 9,000 requests in chains of five, so its end is set by
the unluckiest chain. A pod usually has spare permits, so a slow request could be sent again.

## Options
The hedge is a second request for the same URL and credential. It is sent once, only if no response has begun, nothing
is queued for the pod and four permits stay free. Whichever response comes first serves the waiters.

`SchedulingExperiments` (in the fetch module's tests) runs the real scheduler on a simulated clock: 20 traversals of
9,000 documents in five levels, one at a time, with delays of 20-400 ms and 1% of 400-2,500 ms, drawn anew for each
request. Ranges are over three seeds of the mean per traversal. CPU is free in this model.

| Stalled pods | Hedge after | 90% of documents read | End | Requests per document |
| --- | --- | --- | --- | --- |
| none | never | 1,305-1,310 ms | 4,218-4,325 ms | 1.000 |
| none | 450 ms | 1,288-1,289 ms | 3,419-3,477 ms | 1.008-1.009 |
| none | 300 ms | 1,271-1,279 ms | 3,404-3,530 ms | 1.223-1.227 |
| 5% | never | 1,304-1,310 ms | 5,343-5,471 ms | 1.000 |
| 5% | 450 ms | 1,285-1,288 ms | 4,898-4,958 ms | 1.030-1.031 |
| 5% | 300 ms | 1,269-1,275 ms | 4,818-5,199 ms | 1.241-1.242 |

## Decision
Off by default, behind `--hedge-delay-ms`.

- It ends a query 19% sooner among healthy pods and 9% sooner with stalled ones, but moves the bulk of the documents,
  which the user sees, by under 2%.
- The delay must lie just above the pods' normal range. Inside it, 22-24% more requests gain next to nothing more. No
  one default suits all providers.
- The model flatters it. In the reference world a document's delay is a function of the document, so a hedge cannot win
  there; the same holds for a real server that is slow because of the document or of its load.
- Most hedges go to stalled pods, and over HTTP/1.1 each holds a connection for 3 s: by arithmetic, a fifth more
  connections, which are that protocol's scarcest resource.

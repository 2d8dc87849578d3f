# Starting a query from an earlier one

## Problem

Every page of a feed was a cold traversal. Under `demand`, a second page took 130-290 requests and 3.6 s, and a user's own
post appeared after 2 s. The cache cannot help: private documents and containers have no lifetime, and the cache must not
invent one. Only the caller knows that a minute-old follow list will do.

## Where reuse happens

| Option | Outcome |
| --- | --- |
| Keep the previous query's state (dictionary, joins) and update it | Not built. It needs retraction in every operator, and fails once the text or a parameter differs |
| A private cache at the pods' owners | Not built. Every reused document would still cross the network, and a user's documents would lie on all nodes |
| Keep the fetch results at the executor, and answer the next query's requests from them | Chosen |

The third is a decorator of the fetch session. Traversal and evaluation cannot tell a reused document from a fetched one, so
the promises about rows and manifests need no new argument. A query without these fields has no decorator.

A result is mostly a block with only the query's predicates, a few hundred bytes. A later query with the same predicates
shares the array, one with fewer gets a renumbered copy, and one with more requests the document. Retaining whole bodies
would serve that last case too, but every cold page would then move and parse bodies at the executor.

The decorator sees results, not outcomes. A body can fail to parse, a redirect can close a loop, and a result can arrive
after the deadline. So a result is charged to the budget on arrival, and becomes visible only when its manifest entry agrees.

## Which node

The request goes to the documents: it is forwarded to the writer of the previous query's log, as any call about that query
is. Copying the documents to the receiving node would balance better. It would also need a format, a translation of
clocks, and a call by which one node hands another a user's private documents on its word alone. A forwarded call has its
token verified again. The price is that a busy node's users get cold queries elsewhere.

## Isolation

One hash, of the user, the client and the `podCredential`, is logged with each query, and `QueryEngine.startQuery` compares it.
Two cases were not in the first design:

- A resume can replace the credential of a running query, and a takeover can bring another. Later documents are then read
  under a credential that the hash does not cover, so such a query retains nothing.
- A document can be reused first and become required later, when the required path reaches it by a longer way. A query that
  may reuse therefore holds back all other documents until the required path is exhausted. Rows wait for that anyway.

`RandomizedRefreshTest` runs chains of eight queries by three callers, with takeovers, over a web that changes at every request.

## Prefetching

A prefetch is a request with the lowest priority, whose result waits in the decorator. If the rule reaches the URL first,
the decorator simply requests it again, and the owner joins both. That needs no message to change a priority. Link hints are
off for such queries, since an owner that follows one would request documents that the executor has.

## Visits

`ltq bench --query feed --rule demand` at one visit a second, on 20,000 pods with `dated-containers`. Three nodes, the simulator and the
generator shared three cores, of which other work took two. These are the times until a page is shown, in one run of 50 s.

| Query | Count | Median / p99, s | Floor | Pod requests, median |
| --- | --- | --- | --- | --- |
| Cold page | 27 | 1.66 / 2.27 | 1.46 / 2.53 | 208 |
| With `prefetch` | 28 | 1.13 / 1.93 | 0.77 / 1.01 | 263 |
| Next page | 55 | 0.67 / 0.97 | 0.39 / 0.71 | 21 |
| Own post | 50 | 0.60 / 2.92 | 0.45 / 2.73 | 2 |
| `previous` without reuse | 51 | 1.09 / 2.19 | 0.60 / 0.65 | 155 |

An earlier run on a busier machine had medians of 1.85, 1.71, 0.94, 0.75 and 1.51 s. The prefetched page misses its target of 1.0 s, and no
run on idle cores has shown how much of that is the machine. One cause of the last row's gap is by design: only the read documents of
`previous` are prefetched, so a dead pod's document is requested when it is reached, and becomes a straggler 0.6 s after that.

## Batch queries

Admission already had a background class for one user's burst. A job with many users' tokens escaped it: in the admission
model (`ClusterAdmissionTest`), a job at twice the capacity made 69-78% of the interactive queries at half the capacity get `busy`.

| Batch queries are background, and stop at | Interactive `busy`, 1 node | 3 nodes | The job's share of the capacity, 3 nodes |
| --- | --- | --- | --- |
| Half of the bucket (one run of 60 s) | 0.68% | 0 | 0.57 |
| Half of the bucket or of the target delay (30 runs) | 0.91% | 0.015% | 0.45 |
| A quarter of the bucket, or half of that delay | 0.65% | 0.06% | 0.45 |
| A tenth of the bucket, or half of that delay (chosen) | 0.35% | 0.03% | 0.45 |

The first rule overfills the cluster, whose p99 latency ratio rose from 1.11 to 1.47; with the chosen one it is 1.30. A single
node still refuses a few queries, because one large batch query is a large part of its window.

Owners do not report how long a request yielded. Extending the deadline whenever a request is open would let an endless
traversal run for ten minutes. `YieldMeter` instead takes the wait from each document's `fetchedAt`, and lets the deadline await
only the requests that were opened in time.

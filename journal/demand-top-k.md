# Scheduling links under top-k

## Problem
Under ORDER BY with LIMIT, the threshold is known only once enough rows are read, and reading them is what is to be saved. Eight containers list 40
posts each; the newest 20 need 37 requests, and the target was 60. Leaders can fail, and 5% of the pods stall for 3 s.

## Why the threshold is sound
It acts as a filter "not strictly after" on the outermost pattern, and reaches the guards as any filter does. At the end, the rows that pass it are the same over
the documents read as over all, and there are OFFSET + LIMIT of them. With negation or HAVING it moves both ways, so no link is ever discarded. The
comparison is SPARQL's `<`, so that an auditor can evaluate it; a key that it cannot compare is demanded.

## Options
Only the last was built; the others were rejected by calculation.

| Policy | Requests | Drawback |
| --- | --- | --- |
| Fetch the best 20 known so far at each listing | 17 + 20 × (1 + 1/2 + ... + 1/8) = 71 | over the target |
| Wait for all listings | 37 | one stalled pod delays the first preview by 3 s |
| Grow the batch when no request is open | | each round waits for a stalled pod, and a filter that passes 5% needs five rounds |
| After j of n listings, fetch the best 20 j / n; review when half of a batch is answered | 40 on Community Solid Server, in one run | see below |

After j of n similar listings, about 20 j / n of the final leaders are known, and they are the best known. Every open request that is not provisional counts as
a listing to come. The worst order, each listing newer than all before it, stays under 120 requests in `TopKTest`.

Keys that a solution already has, such as a post's date for its likes, use the full window at once. That share would otherwise hold the last leader's
likes until every stalled post had timed out. On the reference top 20 this speculation is 83 of 1,047 URLs; over dated containers it is 6 of 285.

## The leaders
They are a preview of the query itself in an evaluator of its own, because the client's previews are paced, limited to `previewRows`, and may not project the
key. Aggregates and trailing OPTIONALs that cannot move a key are removed from it. Reviews took 2.5% of the executor's time on the reference mix in a local
profile. Once only provisional requests are open, every batch of responses causes a review, since any may make the rest speculative.

## The first preview
With 110 listings, the share of the first five is a single post, whereas `query` takes the fastest of many. The target is therefore at least eight until a listed member has been read.
These are means of 100 feeds over healthy dated containers, on a simulated clock. It has no pod limit, which favors `query`.

| Policy | First result, ms | Documents |
| --- | --- | --- |
| The share alone | 621 | 273 |
| At least four | 582 | 276 |
| **At least eight** | 570 | 280 |
| `query` | 548 | 4,825 |

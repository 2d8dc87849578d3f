# Scoring and auditing the demand rule

## Problem

Under `demand` the engine publishes the link queries by which it is audited. Link queries that demand nothing would verify, and be fast.

## Two independent checks

`ltq verify` evaluates the link queries with ARQ and compares the result with the manifest. Over the final documents alone, a document
could justify itself: a guard that needs the linked document holds once that document has been read. So without a threshold the
verifier also iterates from the seeds, and requires the least fixpoint.

Coverage does not use the link queries. The world's model knows which reactions belong to matching posts and which members are recent,
and `QueryScoreTest` compares those sets with ARQ's rows. A guard that loses a row therefore lowers coverage.

## The floor under a LIMIT

| Option | Why not |
| --- | --- |
| Simulate the engine's growing batches | The floor would follow the engine's own policy, and excuse it |
| The floor of `query` | It waits for stalled pods that `demand` never asks, so it is too easy |
| **The documents that the final threshold demands, each requested when its link is known** | No real engine knows that threshold early, so this is a true lower bound for the end |

For the first result it is no lower bound: a provisional leader can fill a preview before any final one arrives.

For coverage, the threshold counts every post that was read or readable. Otherwise an engine that lost the newest post would be
asked for the 21st instead.

## The variants

`dated-containers` has its own documents, so that no byte of the reference world changes. Its containers have 40 members, which `query`
can read within the timeout at 10 requests a second. As in the reference world, 3% of the links are denied and 1% dangle, so
leaders fail. `few-reactions` lowers the probability of a reaction from 0.84 to 0.01.

## First comparison

Two nodes on one busy machine, the same arrivals and viewers under both rules, every answer recorded. URL counts include speculation.

| World, with `healthy` | Queries | URLs under `query` | Under `demand` | Equal rows |
| --- | --- | --- | --- | --- |
| Reference | 70 | 11,837 | 1,381 | 70 |
| `dated-containers` | 65 | 5,121 | 278 | 60; in the other five, `query` ended at its deadline |
| `few-reactions` | 189 | 831 | 730 | 189 |

A `top_20` query had 159 speculative URLs on average, and a `newest_20` query 7. With few reactions, at 10 queries a second, the engine used
2.23 and 2.11 cores under `query` and 2.25 twice under `demand`, in alternating runs. That is mostly fixed cost, so it shows only that the guards
cost about what their 12% of requests save. Runs of `demand` verified in all three worlds, and under `live-edits` with `broken-bodies`.

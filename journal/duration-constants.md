# Fewer duration constants

## Problem
`fetch`, `cluster` and `server` had 177 duration constants, many of them copies. The target is half. **It is missed.** This counts them:

```sh
git grep -E 'static final (Duration \w+|(long|int|double) \w*(NANOS|MICROS|MILLIS|MS|SECONDS|TICKS)) =|^ +(Duration [A-Z_]+|long [A-Z_]+NANOS) =' \
  -- {fetch,cluster,server}/src/main | wc -l
```

## Change
Constants were merged only where they do the same job, mostly into `ClusterTimes`. Beside other changes, the count fell from 166 to 147. These values moved:

| Job | Before | Now |
| --- | --- | --- |
| Repeating an attempt or a poll | 20, 25 and 50 ms | 50 ms |
| Checking the lease and the peers | 100 and 250 ms | 100 ms |
| Waiting for a component at shutdown | 2 and 5 s | 2 s |
| Waiting for the coordinators | 5, 6 and 10 s | 6 s |
| Keeping data for a takeover | 5 and 10 s | 10 s |

## The server
Outside admission, its 28 became 16. Two went with the connection pools and the first warm-up. Six gave way to constants with the same job and value, or to the sum of two. Four moved:

| Job | Before | Now |
| --- | --- | --- |
| Tolerating another clock, for a token's `nbf` and a proof's `iat` | 1 and 2 minutes | 2 minutes |
| A download for sign-in | 4 and 5 s | 5 s |
| The greatest age of a proof, for its record and for a gap | 250 and 300 s | 300 s |
| The two steps of a shutdown | 7 s each | 8 and 6 s |

## What remains
Most of the rest have a job of their own: the bounds that the pod limit assumes, limits of Linux and of HTTP, retentions, and the parameters of admission,
pacing and [congestion control](http-congestion.md). Some are derived from others or convert a unit. Inlining those, or sharing values that are equal
by chance, would lower the count and remove no decision. Halving it means removing mechanisms, each of which needs its experiment under load again.

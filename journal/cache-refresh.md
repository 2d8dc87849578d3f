# Keeping documents near seeds fresh

## Problem
With [permits reserved](background-requests.md), the p99 for 90% of the rows was still 1.55 times the floor with free CPU. A viewer with
nine follow lists needs all ten permits, so one request by anyone else delays a list by up to a second. Spacing the other requests
changed little, because their mean rate is given.

Profiles are public, and two thirds have a lifetime of 5-60 s. But an ordinary one is read about once a minute, so it was never
in the cache. It is on every row's path twice: as the seed, and as the author.

## Options
| Kept fresh | Documents, by calculation | Outcome |
| --- | --- | --- |
| The most popular documents | | Not built: they are nearly always hits already |
| Every public document of a foreground request | About 4 million, mostly likes | Not built: 7% more requests |
| Public documents within two links of a seed | 1.25 million, 21,000 per node | Chosen |

`CacheRefresher` revalidates such a document anonymously half a second before it expires, for four minutes after its last use. A hit
passes the same freshness and sharing rules as any other. Refreshes are load that no query asked for, so they are limited to
2.5% of the current demand: one query cannot turn a node into a crawler, and an idle node sends nothing.

## Measurement
`WorkloadModel`, a prototype at 40 queries/s on 200,000 pods, about 2,400 queries, one run each. Ratios are median / p99.

| | First result | 90% of rows | Queries above 1.3 for 90% of rows | Requests per homepage |
| --- | --- | --- | --- | --- |
| Without | 0.67 / 1.08 | 0.97 / 1.55 | 3.8% | 6,704 |
| With, after 170 s of warm-up | 0.38 / 1.00 | 0.82 / 1.37 | 1.2% | 6,875 |

A node learns a profile only when it is read, so the gain builds up over two to three minutes. From the 20th to the 60th second, at 20
queries/s, the p99 was still 1.55. In `all-private` there is nothing to refresh.

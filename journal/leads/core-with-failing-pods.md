# The core at 77b7376e: runs and leads

An independent test of the core, run by a model. Three nodes on 12 shared cores; the machine's load average was 33-82 when sampled.

## Finds

| Script | Runs with the trigger | Control |
| --- | --- | --- |
| `core-costly-burst-after-cheap-query` | 2 of 2; with slow pods 1 of 1. The first runs used a draft of the script | Passes at 1.0 s against 0.6 s. The draft's took 2.3 s against 0.4 s, beyond the original bound of five times, so the script allows 20 |
| `core-unrouted-node-keeps-pods` | 3 of 3 over TLS (one by a draft); 0 of 1 over plain HTTP | 2 of 2 pass |
| `core-hung-pod-skips-neighbours` | 3 of 3 rounds in one run, and once in a history check | Passes |
| `core-node-pause-prolongs-retry-after` | 2 of 2 | Passes |
| `core-retry-after-cut-at-root-storage` | 2 of 2 | Passes |

None was run against 6a36ad67. All causes come from reading.

## History checks

history-check, extended by four origins (plain HTTP/1.1, TLS HTTP/1.1, two HTTP/2 of which one is direct and one sends GOAWAY), 10% failing pods (hang, 500, cut body,
429 or 503 with `Retry-After`), a check of `Retry-After`, and the current rule of `required` for denied extended profiles. The extended checker was not tested with injected violations.

| Run | Queries | Pod requests | Faults | Result |
| --- | --- | --- | --- | --- |
| Pod patterns, 150 s | 944, of which 126 had a cut stream | 22,670 | 10: kills, second kills during takeovers, SIGTERM, pauses, partitions | No violation |
| Storage discovery, 130 s | 502, of which 49 had a cut stream | 10,107 | 8, two of them a paused pod server with a killed node | One, which became `core-hung-pod-skips-neighbours`. Timeouts during a server's pause were excused |

Neither showed a wrong or repeated row, a leak, a wrong label, a missed `required` document or more than 10 requests a second. Neither overloaded the cluster.

## Without a verdict

Slow readers (0.2-2 MB/s) of 16,000-row results during two kills, one SIGTERM and two pauses: the run was stopped after 8 minutes, before it printed its checks. At the last look,
all three nodes were up, no query was running, the remaining readers were still receiving, and 191 connections had been evicted.

## Leads, by reading only

- `RowBudget` ranks each new row at 1 MB/s, and a stalled reader higher for some seconds, because its socket buffer took megabytes. A fast reader may be cut first. It needs many rows of megabytes.
- A user whose last run was costly and whose next waits for a hung pod fills `computationSeconds`, so other compute-bound queries get `busy` on an idle node. A cancel does not lower the prediction.
- `load-large-document-burst` after one cheap run of its template probably fails as the join burst does.
- A node that reaches only its issuer has that as `connectedOrigin`, so its route probes succeed and it keeps its pods.
- `RouteFailureDetector` can log "another member can connect to" an origin that is down (seen once). With that suspect, it may take its pods back without a route.
- A new owner adopts a shared pause only when it admits a waiter, so its queue ignores a 429 that the former owner received late.
- `required`: a restoration does not hold back pinned documents. An extended profile outside `within` that a redirect also reaches may then become required after rows were sent. [Shown and fixed](../bugs/required-scope-by-redirect.md).
- Not tried: the pod limit under `preemptExchange`, overload combined with node faults, and a route that is lost and restored under the history check.

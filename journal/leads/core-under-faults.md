# The core under load and faults: runs and leads

A model ran these on cd53ac99, on nine cores that it shared with other work.

## Finds

| Script | Runs with the bug | Controls that passed |
| --- | --- | --- |
| `faults-refused-takeover-expires` | 2 of 2, with a retention of 20 s | 1 of 1 |
| `load-idle-connections-starve-server` | 3 of 3 queries in one run, and 2 of 2 runs on a mock server | 3 of 3 queries in one run |
| `faults-dropped-route-keeps-pods` | 2 of 2 | 1 of 1 |

## Runs without a find

| Run | Size | Result |
| --- | --- | --- |
| `history-check/run.mjs`, seed 71, five nodes | 922 queries, 11 faults, 22,578 pod requests | 12 reports, all of a `required` query whose extended profile is denied. That error is intended, so the checker is outdated |
| Saturated pods and queries of 15-55 s, four nodes: splits, pauses, and lost routes followed by a kill or pause | 761 queries, 8 faults, 20,567 pod requests | No violation |
| The same on five nodes: routes lost for 16-29 s, partitions, two kills | 538 queries, 6 faults, 17,233 pod requests | No violation. Two nodes handed over after 21 s, and took their pods back within 1 s of the route's return |
| `history-check/takeover-fuzz.mjs`, seed 91 | 300 queries, 151 resumed | No violation |
| 900 or 1,500 stalled readers of an 8 MB row, over three nodes with 768 MiB | 3 rounds | No node exited, and 40 of 40 small queries were complete |
| Requests for a page during a download of the same 50 MB result | 3 downloads | None was cut |

The two runs with saturated pods checked rows against manifests, offsets, labels, isolation, the pod limit, and manifests 20 s after the end. One of their three
origins had no pod pattern. They allowed failed entries in queries that overlapped a lost route. All pods used plain HTTP/1.1.

## Leads

- **Seen once:** beside 1,500 stalled readers of a running query, a fast forwarded reader got 0.6 of 8 MB in 4 s. With 900, seven of seven got all, one of them
  after 2.5 s. The kernel's limit on socket memory was not ruled out.
- **Seen:** on four nodes, 45 streams had no event for 8-19 s, around splits of two against two and long pauses. P109 allows a paused node 3 s, but the test's client
  picks nodes at random and waits 5 s for each.
- **Seen:** under those faults, 148 keyed submissions got 503 for too few ready nodes of their key. All succeeded or got `busy` later.
- **Read:** a refused takeover reserves no memory, so a steady load of short queries may starve it beyond the default retention.
- **Read:** when more than half of the nodes lose their route, `RouteFailureDetector.updateConfirmation` makes all of them take their pods back, not only the excess.
  A stop of one healthy node of four has the same effect on two unrouted ones. **Outcome:** confirmed by reading, and not changed. It is the stated limit of
  half of the nodes. Choosing the half by rank would lower the failed share only from two thirds to a half on three nodes.
- **Read:** an unrouted node that is removed and rejoins loses its peers' confirmation, and may own pods again for a while. **Outcome:** not run. By reading, it takes
  its pods back only after four more probes without a confirmation, and its peers confirm the new registration after one.
- **Read:** beyond 64 `/sparql` writers, a write that blocks for 1 s cuts its response. With large socket buffers that may hit readers above the documented 1 MiB/s.
- **Read:** time in `HeldExchanges` may count toward `timeoutMs`; not followed up.
- **Not tested:** HTTP/2 and TLS pods under lost routes, clock skew, and admission under CPU overload.

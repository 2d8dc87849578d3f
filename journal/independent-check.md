# Independent check

## Problem

The fault tests use the project's own simulator, client and verifier, so a wrong assumption that they share with the
engine goes unnoticed.

## Method

A black-box check was written from the public contract and the manual, without reading the source. It is not part of
this repository; [a later one](#before-040) is.

- **Pods** speak HTTP/1.1 and record every arrival. Documents change every second, depend on the viewer, carry
  misleading cache headers, redirect, stall or fail. One pod is hot and one links to 60,000 others. Changing bodies
  carry a serial number, so a manifest's hash identifies one response and the token that requested it.
- **Queries** come from 20 templates, each with its own reference evaluation, with RS256, ES256 or no tokens.
- **Faults** hit three nodes and three coordinators under about 30 queries a second: SIGKILL, SIGTERM, pauses of 1.2
  to 11 s, emptied data directories, a second crash during a takeover, and all processes killed at once.
- **Overload** rises to 500 queries a second within a 12 s burst, on eight cores. Nine in ten read eight documents and
  filter 117,649 solutions.

A second part was added after 0.1.0 and aimed at the code that had changed, so its author read parts of the source. It still
judges only the records of clients and pods. It runs four nodes with `--retention 30s`, and pods over HTTP/1.1 and plain HTTP/2.

| Scenario | Input |
| --- | --- |
| Random queries | 3,024 queries with nested `OPTIONAL`, `GRAPH`, `MINUS`, `EXISTS`, paths and variable predicates, against a direct implementation of the SPARQL algebra. Random documents in six syntaxes have relative IRIs, blank nodes, redirects, sizes around 64 KiB and malformed tails. Oxigraph's parsers confirm the generated triples |
| Takeover | 270 such queries while executors are killed or paused and the documents change |
| Shared parses | Equal bodies under different URLs, charsets and per-user JSON-LD contexts; 127 to 300 predicates; 60,000 triples |
| Revocation | Ten changes of access or content, one visible only in a 304's headers, under enough load to cause refreshes |
| Timeouts | Silent pods, stalled and endless bodies, origins that never read or are suspended |
| Retention | Every node is polled until ended and resumed queries expire, with their executor killed. Then the disks are searched |
| Handover | 24 saturated pods during pauses, a drain, a crash and a kill of all processes |
| Audience | Nine `aud` values from an `https://` issuer |

A third part was written without reading the source. It keeps twelve pods saturated beside ten other queries a second. A third of the queries
use DPoP, and every proof is verified. Its faults are 2% packet loss with a crash, full disks on the leading coordinator and a node, a split and two
one-way partitions, a policy change with a paused node, and a rollback of two nodes to 0fb022c with an upgrade of one. It also offers
120 queries a second to an uncacheable public document and 40 to a private pod.
At 1928db8 it passed, with 3,547 accepted queries, 78 of them cut by a fault; eleven arrivals at one pod spanned at least 1,011 ms. Other load ran on the machine.

No part covers network delay toward pods, power loss, TLS toward pods, the `solid` rule, storage discovery or a full peer request window.

## Result at 3d6e407

The first part passed, with 3,182 accepted queries of 9,027. Under overload, on eight cores, joins took 3.8 s at the median and at most 6.1 s.
The second part, with 5,342 accepted queries, failed five assertions, all on the connect timeout described below.
Neither showed a wrong row, changed offset, stale response or leak. Eleven arrivals at one pod spanned at least 1,011 ms, and
the last successful read of a result came 2.4 s after its retention.

## Findings after 0.1.0

The first four are fixed and have regression tests. All runs shared the machine with other load.

**JSON-LD lost triples.** Titanium 1.7 decodes percent-encoding when it resolves a relative IRI. At the URL `a%20b`, `#it` became an
invalid IRI, its triples were dropped, and the answer was `complete`. No option changes that. Replacing the
library's class would depend on the class path's order, so `PercentEscaping` hides the percent signs instead, at the cost of one more pass over the body.

**Two parsers accepted malformed tails:** content after a JSON value, and a TriG statement cut off before its dot.

**A handover used up deadlines.** It had grown to 9 s at five permits, and only fewer than five counted as a fault. After a restart, two
queries for 46 documents of one pod ended with `deadline`. Five permits now count too.

**Admission took a costly template for a cheap one.** After 2 s without fan-out a template counted as small, although its
first queries were still computing. Running queries now raise the predicted computation, and those 2 s pause while the delay exceeds
its target. One run each of the overload burst:

| | Cores | Joins accepted | Median duration | Longest |
| --- | --- | --- | --- | --- |
| Before | 24 | 863 | 32 s | 42 s |
| Both changes | 24 | 839 | 6.8 s | 9.7 s |
| The prediction alone | 8 | 225 | 4.3 s | 6.3 s |

The machine was busier in the first run, in which one node accepted 490 joins within 6 s. The check's bound of 10 s now holds,
but 0.1.0 answered the same burst on eight cores with a median of 0.5 s.

**The connect timeout ignored `fetchTimeoutMs`.** An HTTP/2 origin that accepts a connection and never sends its settings was `timeout`
after 3 s, as documented, also if the query asks for 1 s. One connection attempt serves all queries. The check expects the query's
timeout and failed on this; at f4be862, where it is fixed, the second part passes. Every other hang ended within 0.2 s of `fetchTimeoutMs`.

## Findings in 0.1.0

Three runs of about 8,600 queries each showed no wrong row, changed offset or leak. Eleven arrivals at one pod spanned
at least 1,016 ms. The third run, after the fixes below, passed every check.

**Admission ignored computation.** A costly join over eight documents was charged like any other eight documents, and
only the limit on event loop lag stopped the burst, after 5 s. CPU time beyond 1 ms per document is now charged, at
50 µs to the document, and predicted per template. The threshold keeps a cold JVM's traversal out of the estimate.
One run each on a shared machine; other changes to admission also lie between them:

| | accepted of 4,965 | median duration | longest |
| --- | --- | --- | --- |
| documents only | 3,020 | 90 s | 102 s |
| documents and computation | 253 | 0.5 s for joins, 0.9 s for the others | 1.8 s |

**A former executor called an ended query running.** Four clients that had seen `end` got 409 `not_finished` for the
manifest or rows while a node was paused for 6 s. The code shows why: a node answered from memory until an append told
it of the takeover. A read of an unfinished query now confirms the log's writer first. The status of a running query
therefore costs a coordinator read, and is `unavailable` without a quorum.

**An error in the check.** It expected `max_documents` only when the entries that are not skipped fill the budget.
Requests that were open at a cancel use the budget too. It now requires that both together equal `maxDocuments`.

## Changes to existing tests

| Commit | Change | Strictness |
| --- | --- | --- |
| 32d6ff8 | One token per viewer; no optimizing compiler | Same assertions. Resuming with a new token is no longer incidental, and the timing changed just when a failure stopped recurring |
| 89b4f79 | The exemption of a package cycle removed | Stricter |
| 86362e1 | All partitions within one scenario | Same faults and assertions, but progress after healing is awaited only after the last |
| cf3c700 | Comunica detects the endpoint itself | Stricter |
| 9f14bcb | The one hub query that expands holds over half the total memory, instead of over 1 MB | Weaker: two that expand pass if their sizes differ enough |
| 1d0c6e9 | A lost executor's query expires with its log, not at the retention period | Weaker, as the documented behavior is: the test now deletes the log itself |

## At 4d444be

With new seeds, 14,899 accepted queries, 466 of them resumed, broke no promise. The rollback scenario failed for another reason: it ran the newer
`command` of `cluster.json` in an older checkout, which lacks `bin/node.options`. Without that argument, a rollback to 4f22e27 and the upgrade passed.

On separate machines, one of 535 queries in a healthy world ended partial, by one document. It arrived 3 s after a node that had been removed for packet delay
rejoined. Its follow lists took 3 s, and its deadline was extended by only 1.1 s. Where they waited was not found; see [fault-delay.md](fault-delay.md).

## At 6f4219d

One run with 20,042 accepted queries, 477 of them resumed after a fault, broke no promise. Three parts ran at a time, on 10 or 11 cores each. Eleven arrivals at one pod
spanned at least 1,011 ms. New scenarios cover TSV escapes, hub followers with `--cache-size-mib 4`, and a rolling upgrade and rollback of all nodes and coordinators, from 4f22e27 and from b6aaae6.
With two of four nodes upgraded, a TCP proxy delayed an upgraded node's renewals, and it was removed after 4.9 s. With all upgraded, round trips of 500 ms made
queries with a `timeoutMs` of 1,500 take up to 7.9 s, and all were complete. A node of the old version with late renewals was not tested.

A new scenario for `NOT EXISTS` with an inequality failed on 146 of 320 queries, by an error in the check. It took `<x> <= <x>` for a type error. The engine returns true,
as 0.1.0 does, and SPARQL lets an operator extension replace an error. With that rule in the reference evaluation, all 320 recorded answers match. The scenario was not repeated.

## Feeds, keys and sign-in

A new check, written from the contract, runs four nodes against 6,000 pods on four origins, one of them uniform. Every body has a serial number, texts name their reader,
and responses have ten kinds of cache headers. It offers 15 feed queries a second from nine templates, and 45 to hot documents, with every credential type but client credentials.
Oxigraph evaluates the rows and the link queries, and each complete `demand` answer is also compared with the whole world. Clients repeat keys and proofs.
Faults are kills, drains, pauses, an emptied disk, a lost quorum, two restarts together, and a kill of all processes after a twentyfold burst.

The last of four runs, at ea1e980 with the fixes below, accepted 10,337 queries. Rows, offsets, manifests, labels, freshness, sharing, `required` and `parameters` were right.
Eleven arrivals at one pod spanned at least 1,017 ms. 43 entries were skipped with `deadline`: 42 at busy pods, and one linked from a popular pod.

| Finding | State |
| --- | --- |
| A sign-in during a drain got 500 | Now 503 |
| Spent proofs were forgotten when their registrars restarted or changed: 133 of 1,372 reuses passed | Proofs now share the stored registry of keys. 21 of 1,426 passed, in a run with two double restarts |
| A late vote could write a stale key binding over its successor at every registrar | Only that vote's registrar is corrected. Found by reading the code; `KeyRegistryTest` now has the case |
| Two nodes that join together outvote a key's or proof's registrar until the handover | Registrars now [catch up](idempotency-keys.md#catching-up) first; this check has not run since. Before, 14 of 2,620 repeated keys started a second query, 6 of 942 other bodies were accepted, and 1 of 1,185 simultaneous pairs ran twice while two nodes were down |
| While two of four nodes start, calls with a key or proof get 503 for about 5 s | A joining node now serves as a registrar |

Making a new node wait for the handover before it votes was tried and dropped. No reused proof passed, but 57 of 2,648 keys ran twice, before the correction of late votes.
Timeouts of healthy documents in one run disappeared once each origin of the check had its own process.

| Test changed since f72c94a | Strictness |
| --- | --- |
| `HotPodTest`, `MonitoringTest`, `BoundCredentialTest` | Stricter |
| `OwnerSelectorTest` | Was deleted, and its replacement did not check which shards move when a node leaves. Restored |
| `ShardBalancingTest` | Exact shares had become 17-23%. Now 19-21% |
| `RandomFaultTest` | The same 60 seeds in total. It now also asserts that tables change |

## At 96c32bf

Another check, written from the contract without reading the source, runs four nodes on 12 shared cores against 3,016 pods on two HTTP/1.1 origins. Bodies carry their
reader and a serial number. Each second it offers 10 feed queries in `demand` and `query` pairs, 30 queries to 16 nearly saturated pods, 15 or 30 keys and as many proofs;
the last run offers 2 and 1 queries. Keys and proofs are repeated on random nodes for up to 50 s. The verifier has its own evaluation of the four templates, and reported
dropped rows and changed users that were injected into the records.

| | Default warm-up, three runs | `--warm-up 0s`, one run, load average about 50 on 32 cores |
| --- | --- | --- |
| Faults | 13 restarts of two nodes, 3 of one, 4 pauses of 2 to 10 s, 2 kills while a pod server is paused | 18 restarts of two nodes, each 0 to 8 s after the previous two were ready |
| Accepted queries, resumed | 14,064, 942 | 4,469, 143 |
| Repeated proofs accepted | 0 of 23,641 | 0 of 9,425 |
| Repeated keys that ran twice | 0 of 7,780 | **1** of 3,932 |
| Other bodies accepted, refused with 422 | 0, 6,341 | **1**, 2,533 |
| Calls with a bound key that got `busy` | 0 | **13** |

Rows, offsets, labels, reached URLs, freshness, isolation, sharing and `required` were right, and all 1,530 complete pairs had equal rows. Eleven arrivals at one pod spanned at least 1,010 ms.

**A ready node can lack keys.** All 15 wrong responses concern keys accepted while two nodes were down. The two nodes that had the records were then killed at most 1 s after the others
answered `/readyz` with 200. The guarantee excludes keys whose every holder is down, but readiness does not show that a node has caught up. The `busy` responses suggest that those
keys were taken for new ones. Four such transitions with the default warm-up did not reproduce it. It was [fixed later](idempotency-keys.md#ready-without-keys).

In the same run, the cluster accepted only 4,469 of 17,503 queries, and one client gave up after 90 s of resumes, the last of which got 503 or no response. Whether that query could be resumed later is unknown.
In the first two runs, 239 entries of the nearly saturated pods were skipped with `deadline`, and labelled so.

Not covered: coordinator faults, partitions, lost disks, power loss, three nodes down, DPoP or client credentials toward pods, uniform origins, redirects, HTTP/2, TLS, retention and deliberate overload.

## At 6a3b17e, on separate machines

A new check, written from the contract, ran on five virtual machines of 4 cores: four nodes, three of them with a coordinator, and one for clients and pods. It offered about 43 queries and
12 proofs a second for 495 s. Its four origins include an HTTP/2 one and a uniform one, and eight pods were saturated. Oxigraph evaluates rows and link queries.
The verifier reported all 33 violations that were injected into records. On one machine, it also reproduced the lost key above at 82d3479, once in 16 restarts of pairs.

The faults were a kill, a kill with an emptied disk, three pauses of 1.2 to 8 s, a split into halves, a one-way partition, two consecutive restarts of pairs with `--warm-up 0s`, and a power loss of all nodes.

| | Count | Wrong |
| --- | --- | --- |
| Accepted queries, 284 of them resumed after a fault: rows, offsets, labels, isolation, sharing | 16,040 | 0 |
| Complete pairs of `demand` and `query` | 801 | 0 |
| Queries with `required` | 753 | 0 |
| Other uses of accepted proofs | 14,941 | 0 |
| Other bodies under a bound key, without 503s | 6,897 | 0 |
| Repeated keys that got 201 | 15,094 | **23** ran twice |

All 23 keys were first used within 11 s before the power loss, which the guarantee excludes. Eleven arrivals at one pod spanned at least 1,008 ms. No token was on a disk or in a log.
131 entries of the saturated pods were skipped with `deadline`. Of 96 proofs that were sent twice at once, every use was refused.

**Cold nodes under load stay unavailable;** this was [reduced](cold-start.md#handshakes-between-cold-nodes) afterwards. Three restarted nodes were ready after 44-47 s, and the fourth not within the 70 s until the power loss. Over 1,700 calls got no response in 8 s,
37 streams were silent for 2.5 s, and `/internal/key-pages` failed with broken pipes. At 82d3479, four cold nodes on one machine did the same without any fault: in one of two starts on ten shared cores, and in the only one on six.
That run accepted 832 of 1,979 queries, refused none as `busy`, and recovered only after new queries had stopped. Four of six stack samples of the HTTP event loops were in TLS handshakes, and the forwarding ports had 4,870 sockets.
The likely cause is that each concurrent call between nodes needs its own connection, and that a timeout closes it.

Not covered: the four further restarts of pairs that were planned, so two are weak evidence for the fix of the lost keys; deliberate overload, drains, retention, revalidation, client credentials and TLS toward pods.

## At fafedd2

The same check gained compressed, chunked, split and padded bodies with prefixes and relative IRIs, templates with two constants or a filter parameter, and an order by `xsd:dateTime`.
Four nodes ran on six or eight cores of a busy machine. The verifier again reported all 33 injected violations.

Of 24,928 accepted queries, 7,650 ran under kills, pauses of one or all nodes, a drain, an emptied disk, a lost quorum, and restarts of pairs and of all processes.
Rows, offsets, labels, isolation, sharing, `demand`, `required`, keys and proofs were right. Eleven arrivals at one pod spanned at least 1,006 ms.
600 forwarded streams beside 24 stalled and 600 aborted ones had equal rows and no gap above 0.5 s.
The warm-up sent the pods no request and left no listener, file or counted query. A kill during it leaves its directory, which a start with `--warm-up 0s` does not delete.

**Overload still degrades accepted queries,** in two cases.

- Of three cold starts under keys and proofs, one on six cores had no `busy`, 601 responses with 503 and 45 silent calls. Queries for one document took up to 12.6 s. The others had neither.
- For 15 s, 150 joins a second of a new template were offered. Each filters 343,000 solutions of one document and takes 0.6-0.9 s alone. Most of the accepted ones arrived in the first 4 s.

| Version, three alternating runs | Joins accepted | Median duration of those of the first 10 s | Silent calls |
| --- | --- | --- | --- |
| 72c6b3f | 299, 468, 247 | 50, 93, 47 s | 228, 1,537, 536 |
| fafedd2 | 447, 590, 448 | 88, 98, 59 s | 0, 20, 0 |

| Test changed since 72c6b3f | Strictness |
| --- | --- |
| `BatchingTest` | Weaker, as the behavior is: a response may wait 34 ms instead of 10 |
| `WarmUpTest` | Rewritten with more assertions, and a timeout of 120 s instead of 60 |
| `LateRenewalTest` | Covers outdated views again: a delay of 600 ms removes no node, and one of 800 ms may |
| `VirtualNetwork`, `ShutdownTest` | Set the former default of `--warm-up=8s`, so their timing is unchanged |
| The simulation, `QueryRoutingTest`, `ResponseLimitTest`, `PodLocatorTest` | More cases or assertions |

No fault test's limit, workload or seed changed.

Not covered: separate machines, partitions, power loss, retention, revalidation, client credentials and TLS toward pods.

## Before 0.4.0

[The history check](../system-tests/reproductions/history-check/README.md) is now in the repository, and its README lists the promises that it checks. A model that wrote none of the product added
zones, the supervisor, chains of queries with `previous`, paged documents, subdomains over HTTP/2 and twelve saturated pods. It had not expected `required` to fail on a denied extended profile. It now requires that error
if the pods' record shows the link and the denial, and reports it otherwise. The checker reported all 27 injected violations; none of them tests the check of a zone's recovery.

| Commit | Nodes, zones, pods | Faults | Accepted | Reused entries | Violations |
| --- | --- | --- | --- | --- | --- |
| 309add1e | 3, 3, HTTP/1.1 | 7 of a zone (killed, paused, cut off, emptied, one link), 3 of a node | 1,157 | 2,447 | 0 |
| 309add1e | 6, 3, HTTP/1.1 | 4 of a zone, 3 of the supervisor, one of them with its successor and one during a join | 1,194 | 2,214 | 0 |
| 3d18d3ac | 3, none, HTTP/1.1 | 6 kills, pauses and drains | 613 | 916 | 0 |
| 5bef5138 | 6, 3, direct subdomains | 3 of a zone, 4 of nodes | 1,123 | 1,948 | 0 |
| 2539c6b7 | 4, none, subdomains | 4, with emptied disks | 645 | 826 | **24** |
| f7f2b819 | 3, 3, subdomains | 7 partitions, pauses and kills | 511 | 580 | 0 |
| 0bfd160c | 3, none, HTTP/1.1; mostly top-k under `demand` | 9 short pauses | 171 | 266 | 0 |
| 601f8970 | 3, 3, direct subdomains | 3 of a zone, 1 of the supervisor | 379 | 998 | 0 |

The 24 are clients that could not submit within 150 s. For its first two minutes, that cluster shared three cores with another of higher priority. It recovered about two minutes later, while a node with an emptied disk rejoined. Its answers were right. The run was not repeated.

**Comparisons with 309add1e** found no difference: 3,019 queries of random shapes and odd IRIs for the cache of shapes, 237 with odd URLs and literals for URLs in bytes and the row encoder, and 1,293 JSON-LD documents
with relative, nested and per-user contexts for the shared contexts.

| Finding | State |
| --- | --- |
| Shared connections took a default backend's page, redirect, 404 or document for another host's, and gave `complete` with no or wrong rows | Fixed, except for `providers-default-backend-fallback-pod` |
| An inferred pod pattern sent 60 requests in a second to a storage around other storages; 0.3.0 sent 10 | Fixed for a private root, and otherwise limited to one burst: `providers-hidden-root-storage` |
| The cache of shapes no longer shared plans between queries that differ in a string | Fixed |
| A backend that stalls behind a proxy gets 44, 45 and 11 requests at once, with an unknown root, among several backends, and after an owner's crash; 0.3.0 sent 44-45 | Open: `guards-stalled-backend-*` |
| A `changed` URL outside `within` is requested, with its later pages | Reported; it adds no entry or row |

### Exceptions that the guarantees gained since 0.3.0

| Exception | In 0.3.0 |
| --- | --- |
| Nodes that never hand their pods over; restarted majorities; an issuer's keys; queries that span an upgrade | The same, and documented elsewhere |
| Stalled backends | Any proxy was excepted, so the promise is stronger now |
| A node that is declared dead has ended | The command is new, and refuses a member |
| A pod accepts a token until its stated expiry | **Weaker for a token that is no JWT.** If it is revoked after a private document was read, 0.3.0 answered `partial`, and 0.4.0 answers `complete`: `guards-opaque-token-revoked-in-query` |

The two open findings on providers also weaken promises of 0.3.0. They are known issues, not assumptions.

### Reviews

In efc931fc, reading found no way to exceed the limit under the stated assumptions. `onUnansweredRead` also fires when a bound lies in the future, as for an unconfirmed request that was reset, so such a request counts as read up to 3 s early.
`PermitLimiterTest` does not cover the release of a read request.

| Test | Strictness |
| --- | --- |
| `PermitLimiterTest` | Accepts a negative count for zero, which all callers treat alike |
| `ShardBalancingTest` | Follows the new policy: a slow member keeps 11-14% instead of 5-11%, and unequal members that keep up are no longer equalized |
| `FailingProviderTest` | Covers both protocols, but the silent server may take several queries to be skipped, and the queue now answers only in order |
| `RefreshTest` | An unreached `changed` URL is now requested, and one list of requests is checked only at its end |

Not covered: overload and the new admission, pod moves by load, a full memory pool, second senders (which are off), traces, retention, power loss and separate machines.

## After 97f8f3a0

A model that wrote none of the changes ran real processes, four nodes each time, on ten cores that other work saturated. So no time was judged.

| Commit | Run | Faults | Result |
| --- | --- | --- | --- |
| 711e3afb | History check, subdomains, 501 queries | 5 | **Nine pods got 11 requests in a second** |
| bd93d303 | History check, direct subdomains, 945 queries | 17, mostly lapses of a lease | **Eleven pods did** |
| 0d1cb918 | History check, HTTP/1.1, 573 queries | 9, one a kill of all processes | No violation |
| cba3e0e6, sharing off | History check, subdomains, 375 queries | 8 | No violation |
| 711e3afb; cba3e0e6, sharing off | `faults-concurrent-keys`, 2,261 and 621 keys | 10 and 5 | No key started two queries |
| bd93d303 | `ltq bench --verify`, 2.1 million pod requests | 6 | Verified |
| 0d1cb918 | The same with one slow origin | 6 | [A recovered pod was skipped](bugs/recovered-pod-skipped.md); since fixed |

**The verification of hosts broke the pod limit.** Its control requests take no permit, and a server that selects pods by their paths passes them to a pod. Without them, eleven arrivals spanned at least 1,005 ms in both runs.
A server that answers unknown hosts from its first pod gave that pod 100 requests a second, where 0.3.0 sent none: `providers-fallback-pod-over-limit`. The Java tests could not see this,
because the same commit made the simulator count such requests for no pod. [Connection sharing](connection-sharing.md) is therefore off by default.

The guarantees gained no exception. But under a server's sustained overload, accepted queries now skip its background documents as `pod_rate_limit`, although those pods are below their limit.

| Test | Strictness |
| --- | --- |
| `VisitChainTest` | **Weaker:** it accepts `busy` for 90 s, also after the crash and for a visit's later queries. Its checks of the answers are unchanged, and it now rejects any failed query |
| `ClusterSimulationTest` | Five deterministic cases in `RouteFaultTest` replace the expected failure. Its four seeds are outside those that CI runs |
| `SecondSenderTest`, `OverflowTest`, and three methods with second senders | Deleted with the feature. Their faults are still injected with one sender |
| `FailingProviderTest` | Stricter. With a fetch timeout of 1 s it failed two of four runs, and two of five on the code of 97f8f3a0. With 3 s it passed four of four |
| `DirectOriginTest`, `RefreshTest`, `load-all-memory-consumers`, `providers-default-backend-*` | Stricter |
| `SettledEventTest` | A tighter bound, but with a `settleMs` of 50 instead of the default |
| `ConnectionSharingTest`, `providers-shared-connections` | More cases, but their sharing servers now reject unknown hosts, and none counts the control requests toward a limit |

The other changed tests only gained cases or follow new signatures.

Not covered: zones, old and empty disks, overload, moves of pods by load, more than four nodes, and separate machines.

## At 62e4ec7d, with zones

A model that wrote none of the product checked the five [guarantees](../docs/guarantees.md), keys and proofs, reuse, and the service of two zones without the third.
Every cluster had three zones and three coordinators, and shared four cores with its clients and pods. So no time was judged.

**The history check had never revoked access:** a private document denied the same users throughout. Two in three now change their readers every 5 or 15 s.
Successors were denied 64 documents that their previous query had read, and reused 81 revoked ones, all within `reuseSeconds`. The checker reported all 29 injected violations, two of which serve a revoked document.

| Commit | Nodes, pods | Faults | Accepted | Reused entries | Reports |
| --- | --- | --- | --- | --- | --- |
| df5edb0a | 6, HTTP/1.1 | 14: 5 of a zone, 5 of coordinators, 4 of nodes | 2,206 | 3,085 | **1** |
| 380bda27 | 3, direct subdomains | 7: a paused zone, a throttled node, a paused server, two bursts and two slow servers, one of each with a kill | 2,698 | 4,892 | **110** |
| 62e4ec7d | 3, HTTP/1.1 | 17: 5 of a zone, 6 of coordinators, 3 of nodes, a kill of all processes, two bursts | 1,660 | 2,525 | 0 |
| 62e4ec7d | 6, direct subdomains | 7: 3 of a zone, 3 of nodes, a slow server | 347 | 863 | 0 |

A burst was 300 queries in 6 s, and a slow server blocked for 5 ms per request. Those faults and the throttling are not in the repository. The last three runs repeated the final reads for only every fourth or sixth query.
No run had a wrong row, offset or label, a leak, a repeated key or proof, or a pod over its limit.

- **The one report:** 3 of 157 calls got 503 about 20 s into a zone's pause. A second cluster then had priority on the same cores, and ordinary reads took 2-3 s. Five later pauses of a zone had no such call.
- **The 110** are queries that overlap the slow servers, with entries labelled `deadline` or, for a connection that the server did not accept in 3 s, `timeout`. Two queries did not get even their seed in 20 s.
  This is the [known problem](../docs/performance.md#known-problems) of an overloaded provider. The last run offered 40% of that load and had none.

**The history check never moves a shard,** because the balancer needs 5,000 requests a second. So `ltq bench --rate 2 --verify` ran for 190 s on three nodes with 16 origins. One node was stopped for 65% or 80% of 50 s, and lost a tenth or a sixth of its shards.
Then another zone was killed and restarted, and the third node paused for 3 s while the shards returned in steps.

| Commit | Accepted | `busy` | Answers verified in full | Pod requests | Violations |
| --- | --- | --- | --- | --- | --- |
| 380bda27 | 381 | 7% | 24 | 3.1 million | 0 |
| 62e4ec7d | 300 | 18% | 18 | 2.4 million | 0 |

### The reproductions of earlier releases

Of 126 scripts, CI runs six. The other 120 ran once, 80 at df5edb0a and 40 at 380bda27, three of them in the repository's newer version. 116 passed.

| Script | Result |
| --- | --- |
| `storage-two-crashes-one-return`, `storage-coordinator-majority-does-not-vote` | Show the two waits by design |
| `operator-upgrade-pod-credential` | Gets `invalid_request` for a token that is no JWT. With `expiresAt`, as the changelog requires, it passes at 62e4ec7d |
| `load-cold-keyed-queries` | No verdict in two runs, because its own client stalled. It is a known issue |

The replaced expectation for `required` is stricter than the old one. It accepts the error only if the pods' record shows the link and that user's denial, and reports a query that ends despite the denial. Three injected violations test both directions.

### The 16 entries without a cause

Whether ltq or the simulators' pauses produced [those entries](where-the-time-goes.md#beyond-the-main-job) is still unknown, since only their number was kept. The verifier takes a pod's health from the world's schedule, so it would
blame ltq for a timeout that a paused simulator caused. But four pauses of 1.9 s of the simulator gave no such entry in 16 answers, and neither did four of a node.
[A later bug](bugs/recovered-pod-skipped.md) did give such entries after a node's removal, but it depends on permits that hung requests keep, and was not tried on the earlier code.

### Tests changed since df5edb0a

| Test | Strictness |
| --- | --- |
| `ServerBacklogTest` | Stricter on coverage: nothing may be skipped. The bound of 3.2 s on a wait went with the skipping |
| `MemberWeightTest` | Follows the new rule: a forwarding member loses weight within 30 samples instead of 10. The earlier case of bursts remains. Three new ones were shortened by 1-3 samples when the rule changed again |
| `RandomFaultTest` | Three rounds of samples instead of one precede each fault. It requires as many distinct tables as before |
| `ShardAssignmentTest` | An absent node's ranges now leave the table; all others must stay as they were |
| `VisitChainTest` | Stricter. It has all assertions from before f688cc9e, and only a new round on cold nodes may get `busy` |
| `feed-app.test.ts` | No longer orders two requests that are now concurrent, and also checks `changed` |

The other changed tests only gained cases or follow new signatures. A stalled member loses weight whatever the mean weight is, and no test bounds the others' shares after several stalls.

Not covered: old and empty disks of nodes, one-way partitions, power loss, retention, sustained overload, more than six nodes, and separate machines.

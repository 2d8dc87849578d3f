# Sharing connections between a provider's subdomains

**Sharing is off,** behind the system property `ltq.shareConnections`, because it [can break the pod limit](#why-it-is-off).

## Problem
With a subdomain per pod and TLS, a document cost at least nine times the CPU time of plain HTTP/2. A homepage opened about 730 connections,
and matching each URL against five wildcard lists was a tenth of the profile. [Sharing had been rejected](http-parsers.md#tls-with-an-origin-per-pod),
because a proxy that routes by the TLS server name can answer for the wrong host.

## Design
A *provider* is a pod pattern's origin whose only wildcard is the first label. `PodLocator` finds it with one hash lookup and copies its rules, unless some
entry of the policy matches only some of its hosts. It has adjacent shards and one event loop, like a named origin.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which hosts share | Those of one provider that resolve to the server's address, if it has a wildcard certificate | Skipping DNS: a provider may divide its pods among servers by address. Undeclared domains: their hosts may be different parties' |
| The name in the handshake | A random one. A proxy then refuses it or picks its default backend | The first host's: its backend could be one user's, and would get everybody's credentials |
| When to try that name | After a pod's own connection has shown the wildcard, and without a waiting request | At once: a server that obtains certificates on demand would order one, and one that hangs would delay requests |
| Which responses count | An RDF document or a 304, and any other for 30 s after the host's last document. The rest is repeated over the host's own connection | See below |
| Evidence that a stalled backend reads again | Only the same host's response, as before | Any host's: with a backend per pod behind one proxy, [the pod limit would break](bugs/stalled-backend-behind-proxy.md) |

**The wrong guess** was that misrouting shows as 421 or another 4xx, and that a sample would find it. The first version repeated every 4xx until eight had
been right, and then one in 32. An independent test, run by a model, got `complete` answers without rows from default backends that sent an HTML page, a redirect, or 404 for a few hosts
(`providers-default-backend-answers`). Repeating all such responses was expected to cost a handshake for 2% of the documents. It costs 2.1-2.7 connections per 1,000 documents,
in a world of 10,000 pods, against 1.6-2.5 with sampling among 100,000.

The same test then made the default backend a pod that ignores the authority, and got its document for 60 other hosts. `BackendCheck` therefore reads documents of different hosts over both kinds of connection. Sharing begins after three distinct
documents, or eight of any kind, were equal. That delays it by about a second.

## Verifying each host
Samples [were not enough](bugs/default-backend-fallback-pod.md): a default backend that has most hosts passes them, and answers for the rest with one pod's documents.
No evidence about some hosts can speak for another, since the proxy's table may have an entry for any name.

| Option | Verdict |
| --- | --- |
| Share only where the operator declares it safe | Rejected: the operator cannot know a provider's proxy |
| Compare a document over both kinds of connection for each host | Rejected on paper: a handshake per host, which is the cost to avoid, and a private document needs the credential on the shared connection |
| Resume the shared TLS session under the host's name | Rejected on paper: a proxy that ends TLS resumes it, and then routes by the name |
| Ask once per provider how it answers an unknown host | Not enough: the fallback pod may lack that path, and a backend that rejects unknown hosts still gets their credentials |
| Compare each host's `/` with an unknown host's | Rejected on paper: a timeout would be reported for a document that was never requested |
| **Send the host's first request without its credential, and the same path to an unknown host** | Chosen (`ControlRequest`, `ResponseKind`) |

A backend answers alike for all hosts that it lacks. So if the host gets a document or a denial, and the unknown host gets neither that nor a failure, the backend has the host.
Bodies are not compared, because a server may write the authority into them. `Transfer` removes the credential at the write, so no change of route in between can leak it.
A verification lasts 30 minutes or until a misdirection. It costs a round trip for the control request, and with a credential another one and a permit.
The simulator served a pod under any subdomain, which now ends sharing, so it answers 404 for another host.

Two faults of the first version showed only in the benchmark. They were fixed together, and each cause was found by reading.

| Fault | Effect | Fix |
| --- | --- | --- |
| A control request failed after 1 s | On saturated cores, hosts fell back to handshakes, which added load | 3 s |
| The discarded first response was no evidence that the host's backend reads | It used up a recovered pod's probe, and the pod stayed skipped | It counts once the host is verified |

`benchmarks/providers/run plain subdomains plain subdomains plain subdomains --rate 1.5 --seconds 30`, with JDK 17, the node on two cores and the simulator and generator on two others,
all shared with other work. The versions ran one after another. Each cell has the three runs, of which the first is cold and saturated.

| Version | Plain, µs per document | Subdomains with TLS | Connections per 1,000 documents | Coverage of the warm runs |
| --- | --- | --- | --- | --- |
| Without verification (97f8f3a0) | 95, 66, 68 | 261, 91, 80 | 14.3, 2.5, 1.8 | 99.1%, 98.9% |
| First version | 96, 68, 60 | 374, 109, 85 | 56.4, 3.5, 2.1 | 94.9%, 97.1% |
| As built | 101, 66, 63 | 164, 96, 71 | 13.7, 2.8, 1.7 | 99.1%, 98.3% |

The world has 10,000 pods, so most hosts of the warm runs were already verified. The cold run made 1,168 requests per 1,000 documents, against 1,045.

## Why it is off
An independent test, run by a model, found two servers at which the verification breaks the pod limit. A control request takes no permit, since it was thought to address no pod.

| Server | Seen at 711e3afb |
| --- | --- |
| It passes unknown hosts to its first pod, as nginx does with its default server | That pod answered 404 for the other hosts' paths, so every host verified and sharing never stopped. It got 100 requests in one second, in each of six rounds (`providers-fallback-pod-over-limit`) |
| It selects the pod by the path and ignores the authority | Each control request reached the pod of its cause. In the history check, 9 of 12 saturated pods got 11 requests within a second |

Charging the control request to its cause's pod would fix only the second. Limiting control requests for each server would allow ten new hosts a second in the whole cluster.
Asking once how the server answers `/` for an unknown host would recognize the usual fallback pod, but not one that answers 404 there. None was built.
Without verification, such a server [gives wrong answers](bugs/default-backend-fallback-pod.md). Both break a promise, so the default is again a connection for each host.

With the property, a server needs a certificate for `*.pods.example`, and must accept a handshake for `ltq-UUID.pods.example`. If an eighth of its hosts are answered wrongly, sharing stops for ten minutes.
A host with a pattern of its own, without a wildcard, never shares. `benchmarks/providers/run --share-connections` sets the property, as the figures here need.

## Figures of the first design
`benchmarks/providers/run plain subdomains ...`: one node on three cores of a machine whose 32 cores were all busy, 2 homepages a second for 20 s per run, the cases
alternating on one warm node. At this rate wake-ups make plain HTTP/2 about twice as costly as under load, which flatters every ratio.

| Version | Plain, µs per document | Subdomains with TLS | Connections per 1,000 documents |
| --- | --- | --- | --- |
| Only the locator (1 homepage a second, two cores, a saturated simulator) | 118, 90 | 885, 551 | 253, 256 |
| Sharing, sampled verification, 100,000 pods | 64, 76, 76 | 74, 106, 92 | 2.5, 1.8, 1.6 |
| Sharing, trust per host, 10,000 pods | 58, 61, 58 | 74, 89, 63 | 2.7, 2.5, 2.1 |
| As built, `--direct`, 1.5 homepages a second; the first pair cold, at a load average of 80 | 137, 64 | 165, 85 | 10.0, 3.0 |

The locator's gain was not measured by itself.

## What remains
- **Coverage is 98-99%,** against 99.99% for plain, and sharing is not the cause. Unanswered requests [hold their permits](bugs/stalled-backend-behind-proxy.md) until their origin answers a later one,
  over any connection. A simulated pod never answers the requests from its stall, and a subdomain has no other pod whose response would end the wait. So after seven it gets only probes, 10 and 50 s apart,
  and is skipped in between although it has recovered: 38-42 skips per 1,000 documents, against 19-21. A `direct-origin` holds no permits, and had 100%.
  Accepting another host's response would break the limit behind a proxy with a backend per pod, and a control request is no evidence, since such a proxy answers it itself.
  Ten permits in two minutes allow one probe every 12 s at best, which by estimate would still lose 0.5%. Neither was built.
- Names under `.localhost` need no DNS. A real provider costs one lookup per host and 30 s, which was not measured.
- A default backend that keeps a stale copy of a host is verified for it. So is one that treats two hosts that it lacks differently, such as by their names.
- A server that denies unknown hosts with 401 or 403 shares only the hosts whose first requested document is public. One that answers them with 5xx, or with a document, shares nothing.
- The control request precedes the host's first request. Sending both at once would save a round trip.
- HTTP/1.1 shares nothing.

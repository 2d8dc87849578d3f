# Sharing connections between a provider's subdomains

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

The same test then made the default backend a pod that ignores the authority, and got its document for 60 other hosts. Requesting a path under the random name would detect that, but outside any
pod's permits, and it would reject servers whose paths already name the pod. `BackendCheck` instead reads documents of different hosts over both kinds of connection. Sharing begins after three distinct
documents, or eight of any kind, were equal. That delays it by about a second.

## Figures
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
- **Coverage was 97.6-99.6%** in the third row, against 99.99% for plain. A simulated pod never answers the requests from its stall, so after its recovery it is skipped until its next
  probe. At a path-based provider any other pod's response ends that. A `direct-origin` holds no permits, and had 100%.
- Names under `.localhost` need no DNS. A real provider costs one lookup per host and 30 s, which was not measured.
- A default backend that serves most hosts rightly, and answers the others' URLs with wrong RDF, is not detected. It has that host's address and certificate, so it would mislead a browser too.
- A default backend receives credentials, which is why a bearer token must be allowed for the whole wildcard.
- HTTP/1.1 shares nothing.

# Test of the late fixes

An independent test of the fixes, run by a model, at dd4ce1ff. It read the product changes of af2110cf, 4479b8fa, a4f3dfd7, 0dec8bcf, d7cbd954 and 025d2ae5; parts of 4479b8fa were seen only in their state at dd4ce1ff.
All runs used three real nodes on a shared machine.

## Finds

| Script | Kind | Trigger runs | Control | 6a36ad67 |
| --- | --- | --- | --- | --- |
| `credentials-token-probes-saturate-shared-pod` | Regression in plain use, from 4479b8fa | 2 of 2 | passes | passes |
| `credentials-opaque-token-expires-at-takeover` | Wrong `complete` | 2 of 2 | passes | not run |
| `credentials-failed-token-probe-gives-complete` | Wrong `complete` | 2 of 2 | passes | not run |

The last two fall under the README's general issue of opaque tokens, but not under the remaining cases that its journal page lists. Both occur after private documents were read.

## Runs without a find, one each

- **Ownership.** 400 resumes: four kinds of owner, each with 100 pairs of header and body (opaque, renewed, forged, another user's token with the same DPoP key, another key). None returned rows without an owner's credential. A 400 was accepted for any pair.
  Eleven repetitions of one idempotency key got the same query only with an owner's credential.
- **Faults under load.** 160 users with opaque tokens and two credentials each, in pairs that shared URLs and keys, while one node paused for 3 s and another was killed and restarted. All were `complete`, with only their own rows, no duplicate, and the same id on repetition.
- **Renewal.** An opaque token was revoked and replaced in mid-query, with a gap of 0 and of 150 ms: 49 of 49 rows, and the dead link `absent`.
- **One pod.** A listing of 75 links, 15 of them dead, with an opaque token: `complete` in three rounds, with four extra requests each.
- **Admission.** 300 queries of a new template at 50 a second, with pods that answer after 2.5 s: no `busy`, and the same median as 6a36ad67 (2.56 s). The nodes saw 16 cores; few cores were not tested.
- **Hung pods.** Without pod patterns, neighbors were read beside one hung pod, and after three that hung in turn.
- **Issuer down for all nodes.** For 30 s, 92 of 92 queries with a known key were `complete` within 1 s, and tokens with a bad signature got 503.
- **Existing scripts.** `clients-rotation-during-download-refused`, `clients-issued-opaque-token-expires`, `credentials-unsent-token-owns-query` and `core-unrouted-node-keeps-pods` pass.

0dec8bcf, the handover for an issuer's route, and the Java client's part of af2110cf were only read.

## Changed tests and scripts in e858ea15..dd4ce1ff, by reading

| Test | Verdict |
| --- | --- |
| `PoolDelayTest.extendsDeadlineWhileRequestWaitsBehindThoseOfAFormerOwner` | Changed on purpose: the old assertion was the bug that 9fc990bb fixes, and a new test asserts zero delay there. Slightly weaker: the upper bound lost its margin of 500 ms and is read at the first moment above 2.5 s, so an extension that includes the fetch timeout's share passes |
| `LtqClientTest` | No assertion was removed. `createSignedInClient` now sends `Authorization`, so its seven tests no longer cover a session without headers; one new test does |
| `BoundCredentialTest`, `ClusterFetcherTest`, `RouteFaultTest` | As strict: a new constructor argument, fixtures and added tests |
| `pod-credentials.test.ts`, `StorageDiscoveryTest`, `DpopRenewalTest`, `DpopSignInTest`, `QueryCredentialTest`, `AdmissionPolicyTest` | Only additions |
| `faults-one-server-refuses-node` | Same trigger and bound. A last query without `end` gave exit 2 instead of 1: **restored** |
| `faults-two-copy-log-hang-before-move`, `load-idle-connections-starve-other-node`, `core-costly-burst-after-cheap-query`, the support modules | As strict: code was moved, or an option added |
| `expectations.tsv` | Older rows are unchanged. d1bd25cf moved four rows that are new in this range from `fails` to `unsteady`, which CI never fails. They are open bugs, so no fix loses its check |

## Leads

- A probe's wait is in a session of its own. By reading, a cluster fault during it does not extend the query's `timeoutMs` (P16).
- Only a session whose first credential lacks `exp` gets a probe, so a JWT that is replaced by an opaque token gets none.
- `haveDifferentUsers` is false for client credentials beside any token, although docs/apps/http-api.md promises `invalid_request` for two users. The caller needs both credentials.
- A submission with `Ltq-Pod-Credential` and no `podCredential` ignores the header. Its query is anonymous and readable by id, and a later call with that header gets 404 (seen once). It has no private rows.
- The warning "another member can connect to [...]" lists all suspects, so by reading it can name a server that is down for all.
- Four servers that are down for all nodes could fill `failedOrigins` and hide a lost route again.

# The known bugs of 0.3.0, on real processes

Several fixes had only a module's test. So each reported input was sent to clusters built from df5edb0a or later, with JDK 25 on four shared cores.
Figures are from one run each. Scripts are in [system-tests/reproductions](../system-tests/reproductions); † marks `answers-real-server-behaviors`, which also ran on 0.3.0 and failed there.

| Bug | Run | Result |
| --- | --- | --- |
| [A token that is no JWT expires](bugs/opaque-token-expiry.md) | `guards-opaque-token-expires`, `…-in-query`, `credentials-opaque-token-expires-at-takeover`, `…-token-probes-saturate-shared-pod`; `ltq query --credential-file` | Holds: 400 without `expiresAt`, `partial` after it, and 140 of 140 complete at the shared pod. A revocation is open, with an expected failure |
| [Undo restores a token](bugs/console-undo-restores-token.md) | `console.test.ts`, with keystrokes in Chromium | Holds |
| [A backend stalls behind nginx](bugs/stalled-backend-behind-proxy.md) | `guards-nginx-stalled-backend` | Holds: 10 in a second, against 65. Three variants are open, with expected failures |
| [A slow server extends `timeoutMs`](bugs/slow-server-extends-deadline.md) | `fixes-slow-server-extends-deadline`, `fixes-silent-server-extends-deadline` | Holds: 5.0-5.8 s for a timeout of 5 s, and no delay is blamed on `cluster` |
| [A blocked user is fetched](bugs/blocked-user-fetched.md) | † | Holds: no request, against 3 |
| [`rdf:nil` is followed](bugs/nil-followed.md) | † | Holds: `complete` |
| [A paged container](bugs/paged-container.md) | `answers-paged-container` | Holds: 12 of 12 rows |
| [An unfollowed link has no hint](bugs/unfollowed-link-without-hint.md) | `answers-unfollowed-link-has-no-hint` | Holds |
| [Activity Streams media types](bugs/activity-streams.md) | † | Holds for the type and the profile. `SolidInteropTest` and `SolidFeedTest` pass |
| The Activity Streams context, and preloading | †; `ltq cluster start --json-ld-context` | Holds, explicit and implicit. That command [did not start](bugs/context-option-not-passed.md), and now does |
| [A 401 to any token](bugs/token-rejected-for-public-document.md) | † | Holds: `anonymous_copy` |
| [A shared context](bugs/context-fetched-per-user.md) | † | Holds: 120 of 120 users, against 63. No request for it had a token. Only `SharedContextsTest` shows the single compilation |
| The console's history, resumption, stale status and manifest | `console.test.ts`, `console-faults.test.ts` | Holds: 44 of 44 tests |
| [`--heap` beside `LTQ_JAVA_OPTS`](bugs/heap-option-conflict.md) | `operator-heap-option-conflicts` | Holds |
| `maxAgeSeconds: 0` | Four queries for a document with an `ETag` | No conditional request with 0, as the manual now says |
| Speculative entries in `end` | A feed whose unneeded posts fail | Holds: `complete`, and `speculativeCount` is 26 for 18 failed and 8 skipped entries |
| `fails` accepted a crash; `LogCluster` had no moves | Read only | `.ci/reproductions` requires the script's own report, and moves have their default delay |
| The guarantees omitted exceptions | [The comparison](guarantees-since-0.3.0.md) | Listed |
| [All consumers of memory at once](memory-pool.md) | `load-all-memory-consumers` | No node exits with 512 MiB, in four runs, or with 2 GiB, in one. With 384 MiB, [one did in two of four](bugs/full-pool-exhausts-small-heap.md#what-remains) |

## The other known issues of 0.3.0

| Script | Result |
| --- | --- |
| `load-last-idle-connections-fill-server`, `fixes-http1-bursts-reconnect` | Fixed |
| `faults-unnamed-servers-refuse-node`, `faults-unrouted-majority-keeps-pods`, `faults-two-copy-log-stalls-rows`, `clients-executor-without-keys-blocks-resume`, `clients-sign-in-command-loses-query` | Still fail, and are [listed](../docs/known-issues.md) |
| `storage-two-crashes-one-return`, `storage-coordinator-majority-does-not-vote` | Still wait, by design |
| `core-costly-burst-after-cheap-query`, with its default trigger | [Passes on twelve cores, and fails on four](bugs/cheap-run-hides-costly-burst.md#too-few-cores) |
| `load-cold-keyed-queries`, `clients-shared-client-id-ends-grant` | Not run |

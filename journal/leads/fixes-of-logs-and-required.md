# Test of the fixes from cd53ac99 to 580ed587

An independent test, run by a model, on real processes on a loaded machine.

## Finds

| Script | With the trigger | Control | 6a36ad67 |
| --- | --- | --- | --- |
| `load-wide-row-cuts-download` | fails, 2 of 2 runs | passes | passes |
| `answers-required-fails-on-withheld-preferences` | fails, 2 of 2 | passes | passes |
| `clients-renewal-with-other-subject-refused` | fails, 2 of 2 | passes | passes |
| `answers-required-skips-redirect-target` | fails, 2 of 2 | passes | fails |

## Runs without a find

| Area | Run | Result |
| --- | --- | --- |
| Mixed faults | The history check: 170 s, 10 faults, 634 queries, 23 cut streams | 9 reports, each a denied extended profile under `required`. That error is now the contract, and the checker predates it |
| Log moves | 64 queries with 156,700 rows, accepted while a node was down. Within 2 s of its return, a node was killed or paused (4 rounds) | No row lost, repeated or changed. The longest gap was 6.3 s, during a pause of 6 s |
| Retention | Lowered from 300 s to 10 s at a restart of all nodes | The earlier result and its key still worked after 53 s. A later result expired |
| Coordinator and node start | 3 rounds in which all coordinators were killed while a node started | All nodes were ready within 18 s, and all 7 results were readable |
| Stalled readers | 150 readers of a result of 20 MB, 100 of them forwarded | Other reads took at most 0.6 s, and all 150 finished afterwards. HTTP/1.0 works |
| Issuers | One was added by policy, a node was restarted, and it was removed | 401 on all three nodes |
| Policies | 20,000 and 32,000 named origins | The first was applied in 1.5 s, and the second got 400 for its size |
| Upgrade | 3 upgrades from 6a36ad67 with 40 unfinished queries, whose hidden keys were of mixed types, NaN, unbound or errors | 29 resumed with their rows and ranks. The other 11, of 7 distinct queries, ended with `internal_error`. For 6 of those, the order has changed; the seventh sorts by `STR(MONTH(?born))`, whose value has |

## Leads

- **Wildcard patterns still compile in quadratic time.** A policy with 10,000 named and 10,000 wildcard hosts is within the size limit. Its `PUT` took 6.9 s, and the next queries 9.4 s instead of 5 s (one run). [Fixed](../bugs/large-policies.md).
- **A policy in the start options has no size check.** Only `updatePolicy` calls `validatePolicySize` (read only). [Fixed](../bugs/large-policies.md).
- **An account switch between two `client_credentials` is not refused.** `haveDifferentUsers` compares only JWTs, and the README names only tokens that are no JWT (read only). [Fixed](../bugs/java-account-switch.md).
- **`hasHadIssuer` starts from the options,** although the constructor has read the policy. A node whose join ends before its listener is added depends on a later view or request (read only; one attempt did not show it). Shown by a unit test, and [fixed](../bugs/last-issuer-turns-sign-in-off.md).
- **A redirect target of `required` may get no role** if it is added later, by `lowerDepth`. `isTolerated` treats a null role as a profile (read only). No bug, but its test found [another](../bugs/required-redirect-depth.md).
- **Not run:** `busy` after a silent peer, the cancellation of a query without a key, the TypeScript client, `VotingGuard` with old directories, occupied ports and TLS keys at a start, and mixed `--log-copies`.

## Changed tests

No existing unit test lost an assertion.

| Change | Verdict |
| --- | --- |
| `pod-credentials.test.ts` gives the case of the first token valid tokens | Narrower, as the fix intends. Two new cases cover expired and opaque tokens. A retry after a renewal of an opaque token can now start a second query, and the journal's cost names only the expiry |
| `ReachabilityVerifier`, behind `ltq verify` and the tests that use it | Less strict on purpose: it accepts an answer whose required extended profile is `not_rdf`. The API's specification still makes that an error, as the journal admits. [Since restored](../bugs/required-profile-not-rdf.md) |
| `LogMoveTest`, `EnsembleRunnerTest` (131864be) | Only the setup changed |
| `JsonAppenderTest`, `NonMemberTest` | Stricter |
| `AnswerVerifierTest`, `InMemoryLogStore`, `FakePods`, `TestCluster` | New cases and hooks; existing cases are unchanged |
| `expectations.tsv` | Stricter: two scripts lose their exemption |

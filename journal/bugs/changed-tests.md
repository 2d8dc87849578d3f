# Existing tests that the fixes of 0.3.0 changed

**Checked by** two independent reviews, run by models that wrote none of the fixes. They read every test and fixture that lost
lines between 6a36ad67 and 9a765811, and every replaced script, for a looser limit, timing, workload, seed or assertion. The first ran
only what it restored, and the second ran nothing. [weakened-tests.md](../leads/weakened-tests.md) covers the earlier releases.

## Up to b1da211b

| Test | Change | Verdict |
| --- | --- | --- |
| `AuthenticatorTest` | Known keys last five minutes of an outage, not ten | The old bound was the bug. The check that an unknown key gets 503 during an outage was lost: **restored** |
| `UntrustedQueryTest` | Three runaway patterns got a back reference | Needed, since they now have answers. Only similar patterns were tested for those: the three are **restored** with their answers |
| `console.test.ts` | A partial `ASK` has no export; "Clear history" is a button | The old export was the bug, but the only check of `ltqStatus`: **restored** with a `SELECT` |
| `pod-credentials.test.ts` | A renewal goes beside the stream, and first fails once | Stricter, but its silence timeout had grown from 1.5 s to 60 s: **restored** |
| `guards-node-pause-fails-client-credentials.mjs` | Awaits one request to the issuer, not three, and requires all rows | Needed, since one node now asks. It paused the query's node once, not three times: **restored**, and it now fails on 6a36ad67 and passes with the fix. Those pauses come last, because a node that was removed three times delays its return |
| `clients-feed-refresh-misses-post.mjs` | Runs the manual's example instead of a copy | As strict: same pods, timing and expected posts |
| `DemandPropertyTest` | Inverse steps take four times the seeds for the same minimum of pruned runs | That minimum is a lower share, which is needed: most such queries now have no guards. The old seeds still run, and a variant is new |
| `PodLimitTest`, `SimulatedPods` | Refused connections instead of reset streams; 20 attempts, not 10 | The old test asserted the bug. The counts are as exact, and resets have their own test |
| Membership's `SimulatedNode` | Has a wall clock, where reading one threw | Weaker, but needed to detect a wrong clock. `ClockSkewTest` and `ClockJumpTest` run with wrong clocks |
| `LogCluster` | The new log moves and the limit on clock steps are off by default | The old tests keep their workload and limits, but do not cover these two. `LogMoveTest` and `OutageTest` do |
| `BindingStorageTest` | No eviction of the oldest binding | That was the bug. Expiry is still tested, and the bound in `KeyRegistryTest` |
| `KeyRegistryTest` | Spends its 4,001 proofs 100 at a time | As strict |
| `QueryCredentialTest` | Two JWTs of one user instead of opaque tokens | As strict. Accepting any token for a key was the bug |
| `LtqClientTest` | The first stream ends by itself | Needed, since a renewal no longer replaces it. Same assertions |
| `DocumentLoadingTest` | A 500 for a page is `http_error` | As strict. `not_rdf` was the bug |
| `DocumentParserTest`, `ParsedGraph`, `JsonLdTest` | Valid `rdf:nodeID` values that resemble anonymous labels; an empty Activity Streams context; the oracle keeps dot segments | As strict, with more cases |
| `ArqOracle` | Applies the verifier's corrections of Jena | As strict: it still shares no code with the engine |
| `ReachabilityRulesTest` | `?x :q ?x` fetches `?x` | The old row was the bug. Stricter: more rows, and the verifier checks each |
| `PromiseChecker` | No allowance above 10 requests | Stricter |
| `UtcDateTimesTest` | Takes its expected value from Jena directly | Stricter |
| `BookieConnectionTest`, `ExamplesTest`, `LauncherTest`, `LoadReportTest`, `ReleasedDataTest`, `RepresentationTest`, `RouteFaultTest` | More cases | Stricter |
| `RecordFormatTest` | Format version 3 | As strict |
| `feed-app.test.ts` | Awaits the consent page's handlers | As strict |
| `BoundCredentialTest`, `FormerOwnersTest`, `LogWorkload`, `LoopbackFixture`, `ModelCluster`, `ModelOwner`, `QueryRoutingTest`, `RawLedger`, `RenewingTokenSourceTest`, `RetentionTest`, `RunScorerTest`, `SimulatedCoordinator`, the simulation's `SimulatedNode`, `TestCluster`, `TestServer`, `pod-access.test.ts`, `record_data.py` | New signatures, options and imports | No check changed |

## From b1da211b to 9a765811

All other scripts of the independent tests that the review could compare with their originals are identical to them.

| Test | Change | Verdict |
| --- | --- | --- |
| `.ci/reproductions` | A script that `passes` may exit with 2, without a verdict | **Weaker.** Any exception exits with 2, also when a node never becomes ready or a wait times out. So a regression can pass, and only `storage-power-loss-forgets-keys` shows the sync of keys. To restore it, remove `&& $exit_code -ne 2` |
| `expectations.tsv` | `load-costly-join-burst` and `load-large-document-burst` left it as fixed | **Premature for the first,** which [failed one of three runs](overload-degrades-accepted-queries.md) with the fix. The second ran once. Both were `unsteady`, which never fails CI |
| `expectations.tsv` | Other scripts of fixed bugs left it, or became `passes` | As strict or stricter. `faults-two-copy-log-blocks-resume` no longer runs in CI, and `LogMoveTest` checks the move but not the resume's delay |
| `load-cold-keyed-queries.mjs` | Four processes send a quarter of the calls each | As strict: 800 calls a second for 15 s, the same nodes, tokens and distinct pods, and 1% beyond 2 s. The check for stalls covers all five processes. The clients start without a barrier, so the first moments can have a lower rate |
| `faults-two-copy-log-blocks-resume.mjs` | The resume counts from its first row, not its first event | Stricter: the body of a 503 had counted as an event. The faults, the 400 seeds and the 8 s are the same, and no row at all fails |
| `clients-shared-client-id-ends-grant.mjs` | No `Content-Type` without a body | As strict. It gave no verdict before |
| The simulator's `Http1Connection` | An idle connection is closed after its last response is written | As strict: the close is as orderly as its contract says, and injected resets are unchanged. A healthy pod could cut a body. A client that never reads now keeps its connection. [A later test](simulator-idle-close-cuts-response.md) shows the change |
| `LimitTest`, `PrivateDocumentTest` | The runaway pattern got a back reference | Needed, since it now has an answer. Same texts and assertions |
| `pod-credentials.test.ts` | The repeated first token is unexpired | Narrower, but repeating an expired token was [the bug](repeated-submission-expired-token.md). Two new cases require the renewed one. Those can start a second query, which the README lists |
| `console.test.ts` | Enters the token before it reads the history after a reload | Needed: listing a user's draft without the token was the bug. Same assertions, and a new test for the next user |
| `AnswerVerifierTest`, and the verifier | A required extended profile may be `not_rdf` | Looser, following [the changed rule](required-preferences-file.md). New cases reject it on the path itself. [Since restored](required-profile-not-rdf.md) |
| `EnsembleRunnerTest` | Epoch 0 instead of 1 | Needed: zxid 7 belongs to epoch 0, and [an earlier epoch's zxid is now raised](voting-reference-too-low.md). Same assertions, and a new test has two epochs |
| `RepresentationTest` | Five requests instead of four | As strict: one for each representation, of which one is new |
| `ResponseBudgetTest` | Two cases for decoded rows were rewritten | Both were added after b1da211b, for a budget that rows no longer share. The older cases lost no line |
| `JsonAppenderTest`, `LtqClientTest`, `FunctionValuesTest`, `NonMemberTest` | More cases and assertions | Stricter |
| `AdmissionPolicyTest`, admission's `SimulatedNode`, `FakePods`, `InMemoryLogStore`, `LogCluster`, `SigningPoolTest`, `TestCluster` | New signatures, and hooks whose defaults change nothing | No check changed |

## Tests that had not been seen failing

A model disabled each fix, one part at a time, and ran its tests.

| Disabled | Failed |
| --- | --- |
| `LookupSlots`: the eviction; the release | One of the two cases of `LookupSlotsTest` each |
| The verifier's corrections of 1005bd2a | 26 of the 27 cases of `VerifierAgreementTest` |
| `RowBudget`: the whole fix; the limit; the choice of the slowest reader; counting a term once | One or two cases of `ResponseBudgetTest` each |
| `RowBudget`: the release of a sent row; the exemption of a lone row | **None.** Each now has a case, which fails without it |
| `RegexProgram`: declining empty repetitions; declining `(?c)`; the case folding of sequences. `MeteredRegex`: surrogate pairs | The newest cases of `RegexProgramTest`, each of them at least once |
| `RegexProgram`: groups inside repetitions | Only `LongTextRegexTest` |
| Comparing client ids; preferring the WebID; replacing an expired token | The case of `QueryCredentialTest` that each fix added |

## After 9a765811

The independent tests of those fixes also checked the changed tests. Their verdicts are in their records: [renewals and `required`](../leads/fixes-of-renewals.md#changed-tests),
[the fetcher and the log](../leads/fixes-of-fetcher-and-coordinators.md), [token probes and admission](../leads/fixes-of-token-probes.md), and [failed probes](../leads/fixes-of-failed-probes.md).

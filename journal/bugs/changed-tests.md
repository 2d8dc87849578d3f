# Existing tests that the fixes of 0.3.0 changed

**Checked by** an independent review, run by a model that wrote none of the fixes. It read every test and fixture that lost
lines between 6a36ad67 and b1da211b, and both replaced scripts, for a looser limit, timing, workload, seed or assertion. It ran
only what it restored.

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

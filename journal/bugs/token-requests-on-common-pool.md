# Embedded queries with client credentials starved in the common pool

**Found by** an independent test of the clients, run by a model. Script: `clients-embedded-client-credentials-starve`. It was a regression of [the fix of issuer requests](issuer-requests-outside-the-fetcher.md), so no release had it.

**Symptom.** Queries that an app ran from `parallelStream` ended `partial` at their deadline without a row, although the issuer and the pod were idle.

**Cause.** The steps of a token request ran in the JDK's common pool, whose threads were all waiting for those queries.

**Fix.** They got a pool of their own, and [now run on event loops](../credential-state.md). No other asynchronous call in `fetch`, `engine` or `embedded` lacks an executor, apart from the JDK's HTTP client in `DpopSignIn`, which the engine does not use.

**Test.** `BoundCredentialTest.obtainsATokenWhileTheCommonPoolIsOccupied`.

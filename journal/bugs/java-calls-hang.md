# Calls of the embedded engine and of `DpopSignIn` hung

**Found by** an independent test of the clients, run by a model: `clients-embedded-common-pool`, `clients-java-sign-in-hangs`.

**Symptom.** Queries from tasks of the common pool ended by `deadline` without rows. One stalled response of an issuer blocked a sign-in for good.

**Cause.** Parsing and decompression needed the pool whose threads waited for them. On JDK 17, a request's timeout ends at the response's headers.

**Fix.** The engine has its own threads for both. The timeout covers the issuer's whole response.

**Tests.** `EmbeddedEngineTest.parsesWhileTheCommonPoolIsOccupied`, `RemoteQueryCommandTest.failsIfTheIssuerStallsInItsResponse`.

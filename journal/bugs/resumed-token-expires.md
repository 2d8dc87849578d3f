# A client that had resumed with a renewed DPoP token lost the query when that token expired

**Found by** an independent test of the fixes, run by a model: `credentials-resumed-token-expires` and `credentials-java-renewal-loses-query`. A regression of [this fix](dpop-key-opens-query.md), never released.

**Symptom.** Without sign-in, a reloaded page got `query_not_found` for its manifest and its resumes, although its session was valid. It needed no fault.

**Cause.** The clients remember the first credential with which they opened a query, and send it in `Ltq-Pod-Credential`. The server ignored the body's credential if there was a header, and the clients tried no other.

**Fix.** Either credential of a call proves ownership, and the server verifies each that claims to renew the first. After `query_not_found`, the clients repeat a call with the session's current credential.

**Cost.** One more request for such a call, and for a query that is really gone.

**Tests.** `DpopRenewalTest.acceptsAValidRenewalInEitherTheHeaderOrTheBody`, `LtqClientTest.triesTheCurrentCredentialIfThatOfAResumeNoLongerFindsTheQuery` and `pod-credentials.test.ts`.

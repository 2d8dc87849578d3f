# An expired token of client credentials gave `complete` without the private documents

**Found by** an independent test of the clients, run by a model. Script: `clients-issued-opaque-token-expires`.

**Symptom.** The issuer's tokens were no JWTs, and its token endpoint failed during the query. 40 of 100 private documents were `absent`.

**Cause.** Only the query's node knew `expires_in`. The pod's owner kept sending the queued requests with the expired token.

**Fix.** The query's node uses no response to a request that was open when such a token expired without a successor (`TokenValidity`). It repeats the request with the next token, or fails it with the issuer's error.

**Not chosen.** Giving the owners the expiry. They compare it with the pod's `Date`, so the skew of the node's clock would fail working pods.

**Cost.** The node does not know when a request was sent, so it also repeats those that were sent just before the expiry, or after a late renewal.

**Test.** `BoundCredentialTest.usesNoResponseAfterTheLifetimeOfAnOpaqueToken`.

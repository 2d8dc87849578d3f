# An expired token of client credentials gave `complete` without the private documents

**Found by** an independent test of the clients, run by a model. Script: `clients-issued-opaque-token-expires`.

**Symptom.** The issuer's tokens were no JWTs, and its token endpoint failed during the query. 40 of 100 private documents were `absent`.

**Cause.** Only the query's node knew `expires_in`. The pod's owner kept sending the queued requests with the expired token.

**Fix.** The owners get the token with the end of its `expires_in`, and treat that [like an `exp`](expired-token.md). They compare it with their own clock instead of the pod's `Date`, since a node has computed it.

**Failed attempt.** Repeating the open requests at the query's node after the expiry. The owner had stored the 404 for the client, and served it again for the next token.

**Cost.** The peer protocol has one more field. The expiry is off by the difference of two nodes' clocks.

**Test.** `BoundCredentialTest.usesNoResponseAfterTheLifetimeOfAnOpaqueToken`.

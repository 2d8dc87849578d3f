# A repeated TypeScript submission sent an expired token

**Found by** an independent test of the clients, run by a model: `clients-typescript-retry-sends-expired-token`. It was a regression of [the fix of renewals](typescript-credential-renewal.md).

**Symptom.** After an outage of 12 s, the query was `partial` with `credential_rejected`, although the app had a valid token.

**Cause.** Every attempt used the first bearer token, because that owns the idempotency key on a cluster without an issuer.

**Fix.** An attempt repeats the first token only while that states an expiry that has not passed.

**Cost.** Without an issuer, a lost response followed by the expiry, or by the renewal of a token that is no JWT, can start a second query, whose rows nobody reads. `clients-expired-token-submits-twice` shows both with the Java client, which has the same rule.

**Test.** `pod-credentials.test.ts`. Its case for the first token used expired ones, and now uses valid ones.

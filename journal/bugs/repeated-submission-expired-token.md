# A repeated submission sent an expired token, or started a second query

**Found by** independent tests of the clients, run by a model: `clients-typescript-retry-sends-expired-token` and `clients-expired-token-submits-twice`.

**Symptom.** After an outage of 12 s, the query was `partial` with `credential_rejected`, although the app had a valid token. After a first fix, a lost response and an expired or opaque token started a second query.

**Cause.** Without an issuer, the submission's `podCredential` had two roles: it read the pods, and it owned the idempotency key. A repetition needs the newest token for one and the first for the other.

**Failed attempt.** Repeating the first token while it stated an expiry that had not passed. That also sent a token which its renewal had revoked, even after `busy`.

**Fix.** A submission with a key separates the roles as a resume does: `Ltq-Pod-Credential` names the owner, and `podCredential` reads the pods. Both clients always send the current credential, and
add the first one if it differs and is not another user's. That caused [a regression](unsent-token-owns-query.md).

**Cost.** Such a repetition has the earlier credential in a header, also where a sign-in makes it unnecessary, since the client cannot know that.

**Tests.** `QueryCredentialTest.runsARepeatedSubmissionOnceWithItsRenewedCredential`, `LtqClientTest.repeatsSubmissionWithCurrentTokenAndNamesTheUsersFirstAsOwner` and `pod-credentials.test.ts`.
The clients' cases replace those that asserted the first token in the body.

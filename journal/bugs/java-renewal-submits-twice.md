# The Java client submitted a query twice after a renewal

Found by an independent test of the clients, run by a model. Script: `clients-java-renewal-submits-twice`.

**Symptom.** On a cluster without an issuer, a lost response and a renewed bearer pod credential started a second query.

**Cause.** Since [an earlier fix](java-client-session.md), each attempt read the session's credential, and there the token owns the idempotency key.

**Fix.** At first, an attempt repeated the previous bearer token until its expiry. It now [names that token as the owner](repeated-submission-expired-token.md), and sends the current one.

**Test.** `LtqClientTest.repeatsSubmissionWithCurrentTokenAndNamesTheUsersFirstAsOwner`.

# The Java client submitted a query twice after a renewal

Found by an independent test of the clients, run by a model. Script: `clients-java-renewal-submits-twice`.

**Symptom.** On a cluster without an issuer, a lost response and a renewed bearer pod credential started a second query.

**Cause.** Since [an earlier fix](java-client-session.md), each attempt read the session's credential, and there the token owns the idempotency key.

**Fix.** As in the TypeScript client, an attempt repeats the previous bearer token while that states an expiry that has not passed and the session's user is the same.

**Cost.** An opaque or expired token is replaced, since a query with it may read nothing. Without an issuer, that can still start a second query.

**Test.** `LtqClientTest.repeatsSubmissionWithFirstTokenWhileItIsUnexpiredAndTheUsers`.

# Users whose tokens shared a DPoP key got each other's rows

**Found by:** An independent test of the guards, run by a model. Script: `guards-shared-dpop-key-leaks-rows`.

**Symptom:** Without sign-in, a backend that bound all its users' tokens to one key got Alice's query for Bob's equal
`Idempotency-Key`, and Bob's credential opened her results.

**Cause:** The owner of an anonymous query was a hash of the private key alone, so that it would outlast a renewal.

**Fix:** The owner also covers the token's `iss` with its `webid`, or else its `sub`, or the whole token if it names no user. A token other
than the query's first [is verified](dpop-key-opens-query.md). A query that 0.2.0 logged still belongs to its key.

**Not chosen:** The whole token as the owner. A program that resumes with a renewed token and no `Ltq-Pod-Credential`
would lose its query.

**Cost:** The renewal of an opaque DPoP token needs the first credential in `Ltq-Pod-Credential`, as that of a bearer token
does. An anonymous `Idempotency-Key` with a `dpop` credential is new after the upgrade.

**Tests:** `QueryCredentialTest.separatesUsersWhoseTokensShareAKey` and `recognizesTheOwnerThatVersion020LoggedForAKey`.

# A failed test of a token counted as a passed one

**Found by** an independent test of the fixes, run by a model: `credentials-failed-token-probe-gives-complete`.

**Symptom.** The pod of the document on which [a token without `exp` is tested](opaque-token-expiry.md) answered 503. The token then expired, and the answer was `complete` with 3 of 6 rows.

**Cause.** `TokenProbe` took only a refusal as evidence against the token.

**Fix.** Only a read is evidence for it. After any other result, the held 403 or 404 fails as `credential_rejected`, and the next refusal gets a new test.

**Cost.** While that one document cannot be read, a dead link makes the answer partial although the token is valid.

**Test.** `OpaqueTokenTest.trustsNoRefusalWhileTheTestOfTheTokenFails`, which failed without the fix.

The probe was later [replaced by a stated expiry](opaque-token-expiry.md), and those tests were deleted with it. `ExpiredTokenTest` and the script
`guards-opaque-token-expires` check that a refusal after the expiry is `credential_rejected`, which no longer depends on another request.

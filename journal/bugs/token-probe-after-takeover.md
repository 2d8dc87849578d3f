# After a takeover, a token that is no JWT was not tested

**Found by** an independent test of the fixes, run by a model: `credentials-opaque-token-expires-at-takeover`.

**Symptom.** A query read three private documents, its node crashed, and the client resumed with the expired token. The answer was `complete` with 3 of 6 rows.

**Cause.** [The test of the token](opaque-token-expiry.md) chose among the documents of its own fetch session, and the new node took those three from the log.

**Fix.** The traversal reports each restored document that was read with the credential to the session, which makes it a candidate.

**Cost.** One decoded URL for each such document.

**Tests.** `RecoveryTest.reportsRestoredCredentialedDocumentsToTheFetcher` and `OpaqueTokenTest.testsTheTokenOnADocumentThatWasReadBeforeATakeover`. Both failed without the fix.

The probe was later [replaced by a stated expiry](opaque-token-expiry.md), and those tests were deleted with it. The resume brings `expiresAt` to the new executor, and CI
runs `credentials-opaque-token-expires-at-takeover` to check that.

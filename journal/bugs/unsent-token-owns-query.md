# A token whose submission had reached no node owned the query alone

**Found by** an independent test of the fixes, run by a model: `credentials-unsent-token-owns-query`. A regression of [this fix](repeated-submission-expired-token.md), never released.

**Symptom.** Without sign-in, a second client with the query's `podCredential` got `query_not_found`, and its repetition of the `Idempotency-Key` started a second query.

**Cause.** A repeated submission names its first attempt's credential in `Ltq-Pod-Credential`. That became the only owner, even if the repetition started the query.

**Fix.** Such a query is logged with both owners, and its key is bound for both.

**Cost.** A second binding, which waits for the first, if the credentials differ in more than a DPoP token.

**Not chosen.** The body's credential as the only owner: the client cannot tell which attempt has started the query, so its next repetition would start another.

**Tests.** `QueryCredentialTest.bindsANewQueryAndItsKeyToBothCredentialsOfItsSubmission` and `repeatsAKeyThatIsBoundToTheCredentialInTheBody`.

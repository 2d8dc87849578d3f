# An account switch in the Java client put the next user's rows into the previous user's answer

**Found by** an independent test of the clients, run by a model: `clients-java-account-switch-mixes-users`. It was a regression of the fix for a client that could not find its own query.

**Cause.** On a cluster without an issuer, a resume names the query's owner in `Ltq-Pod-Credential` and brings the renewed credential in its body. The node installed whatever the body had. Only the TypeScript client compared the two users.

**Fix.** The node compares them, for every client and for takeovers too, and answers `invalid_request` if they are JWTs of different users, or the credentials of different clients.

The first version also compared `sub` beside `webid`, and refused valid renewals (`clients-renewal-with-other-subject-refused`, found by an independent test of the fix, run by a model). The node and the Java client now share `TokenClaims`, which follows the contract.

**Cost.** After the switch, the Java client's stream continues with the first user's token, and ends with that error at its next resume. A token that is no JWT names no user, so it passes.

**Test.** `QueryCredentialTest.refusesARenewalWithTheTokenOfAnotherUser`, `refusesARenewalWithTheCredentialsOfAnotherClient` and `acceptsARenewalWithTheSameWebIdAndAnotherSubject`.

**Follow-up.** A stream that was submitted without a credential sent the session's later one at a resume, which a cluster without an issuer answers with `query_not_found`. It now sends none, as the TypeScript client does.
Test: `LtqClientTest.addsNoCredentialToAQueryThatWasSubmittedWithoutOne`.

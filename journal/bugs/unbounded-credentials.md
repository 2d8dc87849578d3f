# Tokens, keys and key sets had no size limit

**Found by:** An independent test of the guards, run by a model. Scripts: `guards-large-dpop-key-crashes-nodes`,
`guards-large-credentials-exhaust-heap`, `guards-issuer-keys-block-sign-in`.

**Symptom:** One query whose DPoP key had a `kid` of 1.8 MB stopped all nodes. So did some hundred queries with tokens
of 2 MB. Sixty RSA keys with exponents of 3,064 bits made one forged token cost seconds on the threads that verify
everyone's proofs.

**Cause:** Only the request body had a limit. Each proof repeated all members of the key, caches were bounded by count,
and a token without `kid` was tried twice against every key.

**Fix:** `PodCredential` refuses long fields when it is constructed, so before anything stores or forwards it. A proof
carries only the key's required members. `KeyLimits` bounds modulus, exponent and coordinates for users' keys, proofs and
issuers' keys alike. `SigningKeys` keeps at most 100 keys and tries at most 8, and an unchanged set is not tried again.
The caches of credentials, key sets and WebID consents are bounded by shares of the heap. The last one kept up to 32
issuer URLs per WebID, and now keeps one boolean.

**Cost:** The limits themselves. The token limit, 64 KiB, is far above the 8-16 KiB that servers accept in a header.

**Tests:** `QueryCredentialTest.refusesOversizedCredentials`, `BoundCredentialTest.omitsOptionalMembersOfTheKeyFromProofs`,
`SigningKeysTest`.

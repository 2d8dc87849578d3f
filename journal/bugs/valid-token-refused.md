# Valid tokens were refused, and a malformed one got 500

**Found by:** A code review and an independent test of the guards, both by models. Scripts: `review-valid-token-refused`,
`guards-api-guard-gaps`.

**Symptom:** A token with `x5t#S256` got 401. One key on an unknown curve made an issuer's whole key set unusable. A
token whose header is `null` got 500.

**Cause:** Nimbus makes the thumbprint a condition of its key selection, fails a set for one bad key, and throws unchecked
exceptions for some malformed JWTs.

**Fix:** `SigningKeys` parses each key by itself and selects by type, `kid`, `alg` and `use`. `Jwts` treats every failure of
the parser as a malformed token.

**Cost:** None.

**Tests:** `SigningKeysTest.ignoresUnsupportedKeysAndOptionalHeaders`, `AuthenticatorTest.rejectsForgedTokens`.

# Without sign-in, a `dpop` credential's private key opened its queries

It was the remainder of [another bug](shared-dpop-key.md). Script: `guards-dpop-key-opens-query`.

**Symptom.** Whoever had the private key and a query's id read its rows, with a self-signed token that named the user.

**Cause.** A renewed token must open the query, and a cluster without an issuer verified no token.

**Fix.** The logged owner has a third hash, that of the first token, which opens the query as before. Another token with the same key, user and `cnf.jkt`
does so only if it is unexpired and signed by its issuer, so that its sender could read the pods anyway. The node verifies it only after it has found such a query, with the keys that
sign-in uses for `--issuer '*'`. A repeated `Idempotency-Key` with an invalid token gets 422, so that it neither starts a query nor replaces the binding.

**Cost.** A program that sends only a renewed token gets 503 while the issuer is down, and 404 if the address guard blocks it. The first credential in `Ltq-Pod-Credential` needs no issuer, and the
clients send it. A signed-in client does so only after a 404, so its call gets that instead of 503, after at most 1 s. The fix caused [two](resumed-token-expires.md) [regressions](session-without-token-needs-issuer.md).

**Limits.** A query that 0.2.0 logged has no hash of a token, and belongs to its key until it expires. The first token is not verified, so whoever has the private key and can predict an
`Idempotency-Key` and its body can submit that query first. The manual requires a random key for an anonymous query.

**Not chosen.** The whole token as the owner: a resume with only a renewed token would lose its query. Verifying at submission: every query would wait for its issuer.

**Test.** `DpopRenewalTest`.

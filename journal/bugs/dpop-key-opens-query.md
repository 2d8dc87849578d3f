# Without sign-in, a `dpop` credential's private key opens its queries

**Open.** It is the remainder of [another bug](shared-dpop-key.md). Script: `guards-dpop-key-opens-query`. It needs the private key, and the query's id or idempotency key.

**Cause.** A renewed token must open the query, and a cluster without an issuer does not verify tokens, so it cannot tell a renewal from a forgery with the same claims.

**Considered.**

- With the whole token as the owner, a resume with only a renewed token loses its query, and a repeated `Idempotency-Key` with one starts a second query. Both work in 0.2.0.
- Verifying a renewal with the keys of its `iss` loses the query where the address guard blocks the issuer, and delays each resume while the issuer is down. The log would also need the first token's hash, since that token outlives a rotated key.

Either costs the queries of ordinary users. With `--issuer`, the owner is the verified user, and the key opens nothing.

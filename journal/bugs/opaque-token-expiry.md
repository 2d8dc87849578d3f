# An expired token that is no JWT made private documents `absent`

**Partly fixed.** It is the remainder of [another bug](expired-token.md). Scripts: `guards-opaque-token-expires-in-query`, which passes, and `guards-opaque-token-expires`, which fails.

**Cause.** The pod treats the token as none, and hides the document with 403 or 404. Only a 401 or the token's `exp` counted as a rejection.

**Fix.** ltq uses the two kinds of evidence that exist.

- A response whose `WWW-Authenticate` reports `invalid_token` is `credential_rejected`, whatever its status.
- A 403 or 404 to a token without `exp` waits until that token has again read a private document of the same query (`TokenProbe`). If it no longer does, the request is repeated with a renewed token, or
  fails as `credential_rejected`. A document counts as private if an anonymous request for it is refused. The candidates are the first five documents read, and then ever fewer: 17 of 100, and 40 of 20,000.

**Cost.** Only for such tokens: a refusal is reported up to 0.3 s and two round trips later, and more for the first one, which waits for the anonymous requests. One pod gets up to three more requests a second from each query while refusals arrive, which [can saturate it](token-probes-saturate-pod.md).
If the tested document is deleted or [fails](failed-token-probe.md) during the query, the later dead links make the answer partial.

**Tests.** `OpaqueTokenTest`.

## What remains, and why

Let the token expire before the query has read a private document, at a pod that treats it exactly as none. In world A, the document exists and only the user may read it. In world B, the token is valid, the document does not
exist, and the user may read only what everyone may. In both, every request with the token, without one or with a made-up one gets the anonymous response, headers such as `WAC-Allow` included. By induction over its requests,
ltq sees the same in both worlds and gives the same label. A needs `partial`, and B is an ordinary dead link, which must be `complete`.

Earlier queries do not help: a document that they read has, in B, been deleted since, which is ordinary too. Introspection needs the issuer and a client's secret, which a `bearer` or `dpop` credential lacks.

Two cases could be told apart with more requests, and are not: none of the candidates proves private (or its anonymous request fails) although another document is, or the token expires without causing a refusal, so that a 200 is the anonymous view.
The tokens of Solid-OIDC are JWTs, and those of client credentials [have an `expires_in`](issued-opaque-token-expires.md).

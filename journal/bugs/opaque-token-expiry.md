# An expired token that is no JWT made private documents `absent`

It is the remainder of [another bug](expired-token.md). Scripts: `guards-opaque-token-expires` and `guards-opaque-token-expires-in-query`.

**Cause.** The pod treats the token as none, and hides the document with 403 or 404. Only a 401 or the token's `exp` counted as a rejection.

**Fix.** The caller states the expiry. A token without `exp` needs `podCredential.expiresAt`, or the query is refused. The nodes treat that time like an `exp`, on their own clock,
as they already did with [the `expires_in` of client credentials](issued-opaque-token-expires.md). A response whose `WWW-Authenticate` reports `invalid_token` is `credential_rejected`, whatever its status.

`expiresAt` is left out of the hash that names a query's owner, so stored owners still match, and out of the cache scope, so a client may recompute it for each query.

**Tests.** `ExpiredTokenTest`, `QueryCredentialTest`. Across a takeover: `passesTheResumesExpiresAtToTheNodeThatTakesOver` and the script `credentials-opaque-token-expires-at-takeover`.

## Failed attempt: probing

Version 0.3.0 held a 403 or 404 until the token had again read a private document of the same query. A document counted as private if an anonymous request for it was refused; the candidates were 17 of 100 documents, and 40 of 20,000.
That took 324 lines, and had bugs of its own: it [saturated shared pods](token-probes-saturate-pod.md), [made right answers partial](token-probe-fails-valid-token.md), and missed an expiry [after a takeover](token-probe-after-takeover.md) or [a failed probe](failed-token-probe.md).

No probe can decide the question. Let the token expire before the query has read a private document, at a pod that treats it exactly as none. In world A, the document exists and only the user may read it. In world B, the token is valid, the document does not
exist, and the user may read only what everyone may. In both, every request with the token, without one or with a made-up one gets the anonymous response, headers such as `WAC-Allow` included. By induction over its requests,
ltq sees the same in both worlds and gives the same label. A needs `partial`, and B is an ordinary dead link, which must be `complete`.

Earlier queries do not help: a document that they read has, in B, been deleted since, which is ordinary too. Introspection needs the issuer and a client's secret, which a `bearer` or `dpop` credential lacks.

## Revocation

ltq does not notice that such a pod ignores a token before its stated expiry. That was always so for a JWT. For other tokens it is a loss: the probe noticed a revocation
that followed a private read (`guards-opaque-token-revoked-in-query`). The query's own requests cannot notice it. If the next link is dead and the token valid, they get the same responses.

| Option, none built | Why not |
| --- | --- |
| Label every 403 and 404 to such a token as failed | Sound, but 4% of the reference world's links are denied or dead, so no homepage would be `complete` |
| Accept a refusal once a later request has read a private document | A query's last refusals have no later read, and only an anonymous request shows that a document is private |
| One probe at the query's end | It still needs those anonymous requests, and their failures made right answers partial |
| Compare `WAC-Allow` before and after | It is optional, and describes another resource each time |

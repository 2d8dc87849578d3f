# An expired token that is no JWT makes private documents `absent`

**Open.** It is the remainder of [another bug](expired-token.md). Script: `guards-opaque-token-expires`.

**Cause.** The pod treats the token as none, and hides the document with 404. ltq then has the same token and the same response as for a valid token and a deleted document, so no rule can label both correctly.

**Considered.**

- Counting every 404 to such a token as `credential_rejected` makes each answer with a dead link partial.
- Requesting a private document again to test the token needs one that was read at that pod. The script's query has none.
- Token introspection needs the issuer and a client's secret, which a `bearer` or `dpop` credential lacks.
- A field for the expiry would help only the callers that set it.

The tokens of Solid-OIDC are JWTs, and client credentials are renewed by their `expires_in`.

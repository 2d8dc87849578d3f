# An expired token gave `complete` without the private documents

**Found by:** An independent test of the clients, run by a model. Script: `clients-expired-token-complete`.

**Symptom:** A token expired in mid-query. The pod treated it as none and answered 404, so 48 of 100 posts were `absent`
in a `complete` answer.

**Cause:** Only a 401 counted as a rejection of the credential.

**Fix:** `TokenRenewals` discards a response whose `Date` is past the token's `exp`, and holds its waiters until the session
gets another credential, for at most 5 s after the expiry. Then they fail as `credential_rejected`. That includes a 200,
which may be the anonymous view, if the node's clock agrees.

**Not chosen:** Sending no request once the node's clock is past `exp`. An owner with a wrong clock would fail working
pods, and a pod whose clock is ahead would still cause the bug.

**Cost:** A query that outlives its token and gets no renewal is partial, also over public documents that it reads with
the token, and ends up to 5 s later. A token that is no JWT states no expiry, and [needs other evidence](opaque-token-expiry.md).

**Test:** `ExpiredTokenTest`.

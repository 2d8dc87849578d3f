# Requests to issuers bypassed the pod limit and the handling of faults

**Found by:** An independent test of the guards, run by a model. Scripts: `guards-token-requests-exceed-pod-limit`,
`guards-key-downloads-exceed-pod-limit`, `guards-node-pause-fails-client-credentials`,
`guards-one-401-discards-valid-token`.

**Symptom:** A pod that was also an issuer, or was named as one, got up to 60 requests in a second. A node's pause made
working pods `credential_rejected`. One pod's 401 during an outage of the issuer failed all other pods of its owner.

**Cause:** Every owner obtained its own token over its own connection, with wall-clock timeouts. Listed issuers' keys came
through the JDK's client. A rejected token was dropped before it had a successor.

**Fix:** These requests are now fetches, with representations of their own; the token request is the client's only POST.
`ClientCredentialsFetcher` obtains the token at the query's node and gives the owners a `dpop` credential. After a 401, only
the rejected request waits for another token. A token request that is skipped makes its documents skipped, and an
issuer's 503 pauses it for 5 s at most. The
nonces of all keys share one bounded table; each key had one of 4,096 origins.

**Regressions:** Loading a listed issuer's keys through the fetcher
[let any query block sign-in](query-blocks-issuer-keys.md), until issuer requests got their own turns. The owners' `dpop` credential
[ended sharing between nodes](client-credentials-not-shared.md), and now has the client's scope.

**Not chosen:** A permit for each owner's own token request. On 60 nodes, one client would use an issuer's permits for 12 s.

**Cost:** An issuer serves about five new clients a second. Owners do not follow links early for a query with client
credentials, and after a takeover they do not replay its results, since its token is another.

**Tests:** `BoundCredentialTest.sendsTokenRequestsWithinThePodLimit`, `doesNotBlameTheCredentialForASkippedTokenRequest`,
`asksAnIssuerAgainSoonAfterOneLongRetryAfter` and `waitsForAnIssuerWhileTheClusterCannotFetch`,
`RenewingTokenSourceTest.keepsATokenThatOnePodRejectsUntilItHasASuccessor`.

The script of the pause waited for three nodes to ask the issuer, which no longer happens. Its replacement pauses each node
in turn during the first request, and requires all rows.

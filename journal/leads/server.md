# Leads and runs of the server test at 303ac5a2

From an independent test of the fixes, run by a model. Its finds are `guards-query-blocks-issuer-keys` and `guards-client-credentials-not-shared`, both regressions from d32b9b29.

## Runs without a find

All on three nodes of a heavily loaded machine.

| Run | Counts | Result |
| --- | --- | --- |
| DPoP sign-in, `Idempotency-Key` and client credentials with 30 s tokens, 4 queries a second for 100 s. Each node in turn was paused for 6 s, killed and restarted; those of the third node came after the last submission | 400 queries, 54 cut streams, 400 repeated keys | All complete with exactly their own rows. 394 repetitions had the same id and rows, and 6 got 503 (lead 1). The issuer's peak was 7 requests a second |
| Client credentials: bursts of 6-70 new clients, 8 a second, a nonce, a slow or saturated issuer, tokens of 6 s, pauses of each node | About 380 queries | All complete |
| 14 new clients a second, at an issuer that is a uniform origin | 196 queries | 85 complete, 80 partial without rows (`pod_rate_limit`), 31 `busy`. No token request without its credential |
| Key rotation with a redirected discovery document, a saturated issuer, timeouts of 3 s at its origin, and 429 at its token endpoint | 12 sign-ins | All accepted |
| `/sparql` over HTTP/1.0 with blank nodes | 12 pairs of form and format | `Content-Length` equals the body |
| Results of 8,000 rows (9 MB) on a heap of 512 MiB: concurrent reads before and after a kill, and concurrent `/sparql` calls | 12, 12 and 8 | No cut and no refusal, as at 6a36ad67 |

Not run: overload of admission, abandoned takeovers, slow readers, disk faults under the key journal, and TLS. `CrossOriginGuard` was only read.

## Leads

1. Seen once: after the last restart, with all nodes ready, 6 repetitions of keys of ended queries got 503 "the query's log is not yet readable". They were not retried.
   Not reproduced. An ended query is cached when its read ends, so a retry finds it; [queued lookups](../bugs/slow-log-stays-unavailable.md) may have added to the wait.
2. A documented cost: beyond the issuer's rate, accepted queries with new client credentials end without rows instead of getting `busy` (third run).
3. From reading: `CredentialUpdater.isOutdated` ignores a valid token with an earlier `iat` even if the query's own token has expired, or is from another issuer. **Shown by a test, and [fixed](../bugs/expired-token-kept.md)** for the expired token. While that is valid, the query needs no other.
4. From reading: one pod that answers 401 to every token makes each client request another token per backoff (`RenewingTokenSource.replaceToken`). That uses the issuer's permits,
   and each new token has a new cache scope. **Not a bug, by reading:** the backoff bounds the requests, and all tokens of a client now share its scope.
5. From reading: a pod whose clock is ahead by more than a token's remaining lifetime has its 403 and 404 listed as `credential_rejected` (`TokenRenewals`), even if it checks no token. **Kept:** such a pod's response equals that of one that refuses an expired token, and `partial` is the safe label.
6. From reading: `SparqlEndpoint.countBytes` sends nothing during its pass, so `ResponseBudget` may class a forwarded or HTTP/1.0 call for a very large result as slow, and close it.
   [Shown and fixed](../bugs/node-delays-count-against-readers.md).
7. From reading: `LocalQueries.retainLoggedQuery` keeps no interrupted query. If its log takes over 3 s to read, every status call times out in `QueryRouter.awaitLookup` and queues another read.
   [Shown and fixed](../bugs/slow-log-stays-unavailable.md).
8. The peer protocol is now version 3, and the changelog does not yet say that this release needs all nodes stopped.

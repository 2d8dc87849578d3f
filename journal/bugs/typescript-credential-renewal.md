# A TypeScript stream lost rows, or mixed two users, when its credential changed

**Found by** an independent test of the clients, run by a model: `clients-renewal-drops-buffered-rows`, `clients-account-switch-mixes-users`, `clients-token-sent-at-expiry` (its TypeScript case).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `query_not_found` in the middle of rows that had arrived | A renewal replaced the stream's connection | It uses a connection of its own, and the stream never waits for it |
| Bob's rows in Alice's query | Any different credential counted as a renewal | From its acceptance on, a query gets only credentials of its user, also at a resume |
| `credential_rejected` after an idle period | A token was used until the instant of its expiry | In its last 2-10 s a call waits for the renewal. `iat` bounds the lifetime where the local clock is behind |
| By reading: a repeated submission could start a second query | Without an issuer, a bearer token owns the idempotency key | A later attempt [names the first token as the owner](repeated-submission-expired-token.md) |

**Cost.** A renewal needs a second connection for a moment. A stalled issuer blocks calls up to 10 s before the token expires. A token that is no JWT names no user, so the client still takes any such token for a renewal.

**Tests.** `pod-credentials.test.ts`, `pod-access.test.ts`. The test of a renewal asserted that the stream moves to the new connection, and now asserts that it stays.

# TypeScript calls hung, or failed with the wrong error

**Found by** two independent tests of the clients, run by models: `clients-typescript-renewal-errors`, `clients-own-query-not-found`, `clients-typescript-truncated-json`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A revoked grant gave `unavailable` after 60 s | Every exception of a session's `fetch` counted as a failed connection | Only a network error does |
| A stalled renewal ignored `signal` | The app's callbacks were awaited without a bound | Each is raced against the signal and a timeout |
| 404 for the client's own query on a cluster without an issuer | The client assumed that a token names the owner | It repeats the call with `Ltq-Pod-Credential`, as the Java client does |
| `invalid_response` after a crash behind nginx | Over HTTP/1.0, a cut body ends normally | The beginning of a JSON object that does not parse is retried |
| By reading: the feed app never offered the grant again after `invalid_client` | Only `invalid_grant` gave a `PodAccessError` | So do `invalid_client` and `unauthorized_client` |
| The feed app did not name failed pods beside "Showing public posts only" | One reason hid the others | It names all |

**Cost.** With an expired token, an outage of the issuer ends a call at once, where `getRows` used to retry. A callback that waits for the user has `retryTimeoutMs`.

**Tests.** `client.test.ts`, `pod-credentials.test.ts`, `pod-access.test.ts`, `feed.test.ts`.

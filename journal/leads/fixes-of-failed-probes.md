# Test of the fixes of token probes

An independent test of the fixes, run by a model, at d6ece006. It read the product changes of 72a6b07b, 9fc990bb, 11a9021c and d6ece006, and the test change of 5f822715.
All runs used three real nodes, HTTP/1.1 pods and bearer tokens on a shared machine. 72a6b07b (packet loss, HTTP/2) was only read. No run had sustained load.

## Finds

| Script | Kind | Trigger runs | Control | 6a36ad67 |
| --- | --- | --- | --- | --- |
| `credentials-slow-pod-token-test-exceeds-timeout` | `partial` after 10.2 s instead of `complete` after 3.2 s, without a fault | 2 of 2 | passes | passes |
| `credentials-one-503-fails-required-query` | An error without rows after one 503; it follows from the documented cost of 11a9021c | 2 of 2 | passes | passes |

Neither gives wrong rows or a wrong `complete`.

## Other runs, one each

- **Valid token with two dead links.** `complete` with a cold and a warm cache for strong and weak ETags, `Last-Modified`, `max-age`, `no-store`, `no-cache`, `Vary`, a 303, JSON-LD with a private context, gzip, a body of 2.5 MB, and a pod that hides with 404. Ten of these were also `complete` after SIGKILL and a resume. A redirect to a login page was `complete` with a warm cluster; its first submission got `busy`. These cases were not run on 6a36ad67.
- **Tested document deleted, or moved with 301.** `partial` with `credential_rejected`, also after a takeover. The journal lists deletion and failure, but not the move.
- **Cancellation during a test.** `DELETE` gave 200, and the query ended as `cancelled` at once.
- **A peer paused for 3 s during a test.** 24 of 24 queries in two runs were `complete`, and the run that read `delay` showed `cluster` for the affected ones. The earlier lead about P16 did not show.
- **The fixes' scripts.** `credentials-failed-token-probe-gives-complete`, `credentials-opaque-token-expires-at-takeover` and `fixes-silent-server-extends-deadline` (two rounds) pass.
- **Anonymous requests fail.** If the private documents' pod answers 503 before the first refusal, an expired token still gives `complete` with 3 of 6 rows. opaque-token-expiry.md lists this remainder. The sentence in docs/apps/solid.md, "If that read fails, the refused document is `credential_rejected`", does not mention it.
- **Only public documents.** With 300 documents at 300 ms, 5% of them at 2.5 s, and a late dead link, four queries took 5.0-7.3 s against 3.2-3.6 s at 6a36ad67. All were `complete`. By reading, the anonymous requests run in sequential batches of four.

## Changed tests, by reading

| Test | Verdict |
| --- | --- |
| `BoundCredentialTest.sendsTokenRequestsWithinThePodLimit` | As strict in its assertions: exactly 16 requests, their body and the pod limit. Closing the sessions removes only the later repetition, which the test did not mean to count |
| `PoolDelayTest.extendsDeadlineWhileRequestWaitsBehindThoseOfAFormerOwner` | The old scenario asserted the bug, and a new test asserts zero delay there. The lower bound is sound. The upper bound is weaker: it lost its margin of 500 ms and is read at the first moment above 2.5 s. The server reacts after 2 s, within the tolerated silence, so `silenceNanos` is 0 and this test would pass without `- silenceNanos` in `HeldExchanges`. **Restored:** the server now reacts after 6 s, and the test fails without that term |

## Leads

- With thousands of public documents there are up to 40 candidates, so ten sequential batches. A late dead link may then reach the default `timeoutMs`.
- A `Retry-After` or `pod_rate_limit` for the tested document, and DPoP tokens that are no JWTs, were not tried.
- `fetchDocument` with an anonymous request that is redirected to a login page finds no private document, so such a pod's token is never tested.

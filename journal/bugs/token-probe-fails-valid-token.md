# The test of a token failed queries whose token was valid

**Found by** an independent test of the fixes, run by a model: `credentials-one-503-fails-required-query` and `credentials-slow-pod-token-test-exceeds-timeout`. Both were regressions of [that test](opaque-token-expiry.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| One 503 turned an absent required document into `required_document_unavailable` | [A failed test](failed-token-probe.md) was final | After an HTTP or connection error, it has up to three attempts, 0.3 s apart |
| With a private document that takes 2.6 s, two dead links used up `timeoutMs` | A refusal that arrived during the anonymous request got a test of its own | All refusals before the request with the token share it |

**Cost.** Up to two more requests to a failing pod for each test.

**What remains.** The tests still count toward `timeoutMs`, so a slow pod and later dead links can make the answer partial. If the tested document keeps failing or has moved, later dead links
are `credential_rejected`, which is an error for a required one.

**Tests.** `OpaqueTokenTest.repeatsATestOfTheTokenThatFailedOnce`, which failed without the fix. Only the second script shows the shared test.

The probe was later [replaced by a stated expiry](opaque-token-expiry.md), and those tests were deleted with it. A refusal before the expiry now stands without a further
request, which `ExpiredTokenTest` and `guards-opaque-token-expires-in-query` with `CONTROL=1` check.

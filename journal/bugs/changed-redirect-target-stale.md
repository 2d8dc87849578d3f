# The redirect target of a changed URL was stale

Found by an independent test, run by a model. Script: `answers-changed-redirect-target-stale`.

**Cause.** `ChangedDocuments` learned a target from the redirect's response, or from the redirects that `previous` met. If a direct link
reached the target earlier, the cache or `previous` supplied it, and a query reads each document once. There are three cases: both
URLs are linked from one document, the changed URL is linked only from its target, and the redirect is newer than `previous`.

These options were judged from the code.

| Option | Outcome |
| --- | --- |
| Read the target again once the redirect is known | Its rows may have been sent, and no operator retracts a triple |
| Defer other requests while a changed URL's request is open | It misses the second case |
| Bypass the cache for all documents of a query with `changed` | It misses the third case. Without reuse too, an own post costs a cold traversal instead of two requests |
| Request all changed URLs at the start, and wait for them | One that times out delays the query by `fetchTimeoutMs`, and 1,000 in one pod by 100 s |
| The same, but bypass reuse and caches instead of waiting | An own post's first round trip would request whatever the query reaches meanwhile |
| **Wait for at most 1 s, then bypass** | Chosen. The answer is right at any delay, and the delay is bounded |

A changed document's later pages and a changed JSON-LD context had the same defect, and take the same path.

**Cost.** A changed URL is requested even if the rule never reaches it. Reused documents give their rows one round trip later. `settled` is no later
where the changed document lies on the longest chain, as an own post's container does, because that request now leaves first.

**Tests.** `RefreshTest.readsTargetOfNewRedirectPastCachesIfAnotherLinkReachesItFirst` and the three tests after it.

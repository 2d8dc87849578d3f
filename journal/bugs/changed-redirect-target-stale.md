# The redirect target of a changed URL can be stale

**Open,** without an attempt in code. Found by an independent test, run by a model. Script: `answers-changed-redirect-target-stale`.

**Cause.** `ChangedDocuments` learns a target from the redirect's response, or from the redirects that `previous` met. If a direct link
reaches the target earlier, the cache or `previous` supplies it, and a query reads each document once. The script shows three cases: both
URLs are linked from one document, the changed URL is linked only from its target, and the redirect is newer than `previous`.
All three pass if `changed` also lists the target.

These options were judged from the code, and none was measured.

| Option | Why it was not built |
| --- | --- |
| Read the target again once the redirect is known | Its rows may have been sent, and no operator retracts a triple |
| Defer other requests while a changed URL's request is open | It misses the second case, and a slow changed URL delays every pod |
| Bypass the cache for all documents of a query with `changed` | It misses the third case. Without reuse too, an own post costs a cold traversal instead of two requests |
| Resolve the redirects of all changed URLs at acceptance, and use no cached, reused or prefetched document until then | It covers all three. But it requests up to 1,000 URLs that the rule may never reach, and one that times out delays the query by `fetchTimeoutMs` |

The last is the likely fix. It needs a limit on that delay, and a change of the rule that a changed URL is requested only if reached.

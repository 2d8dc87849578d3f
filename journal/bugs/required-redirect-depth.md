# `required` depended on the order of responses in a long redirect chain

**Found by** a model that followed [a lead](../leads/fixes-of-logs-and-required.md) about redirect targets without a role. That lead is no bug: a target enters the
path's table only when its redirect is copied, which gives it the redirect's role at once. The role is now asserted.

**Symptom.** The path links to the start of a chain of 11 redirects, and later to its middle. The query failed with `too_many_redirects`, but had an answer if the second link came first.

**Cause.** The query's table learned a required document's redirect depth only when the path first reached it.

**Fix.** Every link of the path lowers that depth. It costs one lookup per link.

**Test.** `RequiredDocumentsTest.requiresTargetOfRedirectChainThatPathShortensLater`, which failed without the fix. Its second case shows the role of the late target.

# An unrelated redirect made a document outside `within` required

**Found by** an independent test of the core, run by a model, which only read it. A unit test then showed it.

**Symptom.** The required path links to a profile outside `within`, and another link of the query redirects to it. If that redirect came first, the profile was required,
so an HTML page failed the query. Otherwise the query had an answer and a hint. A takeover can change that order.

**Cause.** The path took every document in the query's table to be in scope.

**Fix.** A document outside `within` is required only if it is a seed's, or if a redirect on the path leads to it. The verifier had that rule already.

**Left.** If the path both links and redirects to one document outside `within`, the order can still decide whether the link is an error (read only).

**Test.** `RequiredDocumentsTest.ignoresProfileOutsideWithinThatOnlyTheQueryReachesByRedirect`, whose first case failed without the fix.

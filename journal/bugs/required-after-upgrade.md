# The manual omitted that an upgrade can fail an unfinished query with `required`

**Found by** an independent test of the fixes, run by a model.

**Symptom.** 0.2.0 had sent rows of a query whose seed links an HTML page as its extended profile. After the upgrade, the query ended with `required_document_unavailable`. The manual promised `partial` or `internal_error`.

**Cause.** The takeover checks the logged outcomes under [the corrected rule](required-profile-not-rdf.md).

**Decision.** The behavior stays, and the manual and the changelog now state it. The contract demands this error, and further rows could be those that the unread document excludes. Ended queries are unaffected.

**Cost.** Such a query has no manifest, and its client must submit it again.

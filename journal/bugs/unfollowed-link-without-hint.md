# Links on a collection's later pages were not followed, and no hint said so

- **Found by** an independent test, run by a model. Script: `answers-unfollowed-link-has-no-hint`.
- **Symptom:** three pages each list members of one collection. The answer had 3 of 9 rows and was `complete`.
- **Cause:** by the rule, a chain looks for a term's links only in its own documents and in the one that linked to it.
- **Fix:** at the end, one pass over the triples finds a forward step from a visited term, in a document where the walk did not look, to a URL
  that was not reached. A hint names the first. Under `demand` it can be superfluous, since a guard might have held that link back anyway.
- **Test:** `MissingRowHintsTest.namesALinkThatOnlyALaterPageStates`.

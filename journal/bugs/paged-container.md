# Only the first page of a container was read

Found by an independent test, run by a model. Script: `answers-paged-container`.

**Symptom.** A container of 12 members on three pages, joined by `Link: rel="next"`, gave 4 rows and `complete`.

**Fix.** A page that is read makes the next one reachable (`PageLinks`), and each visit of the walk continues there. The `required` path reads all pages too, since a block list can be paged.

| Decision | Alternative, and why not |
| --- | --- |
| Any document can be paged | Only under `ldp:contains`: the same wrong `complete` would remain for other membership predicates. Only if a page had a match: a page may be empty |
| The link travels in the content type, as a context link does | A field of the result: every cache and the peer protocol would have to know it |
| The executor parses a page that has a successor | In a block: every block would pay for the field |
| The log holds the link as a pin's last triple, with a literal as its predicate | A new outcome tag: it changes the stored format for a rare case |
| The evaluator never sees the link | An ordinary triple: `?s ?p ?o` would return what no document says |

**Cost.** Two substring searches in each response's `Link` field. A server that uses `next` for a series of unrelated documents has the whole series read, up to the query's budget;
`next memento` is excluded. A term of a paged document is looked up in every page, so many such terms cost terms times pages.

**Tests.** `PagedDocumentTest`, whose random webs with cycles of pages and takeovers the verifier checks; 6,000 seeds passed. `RepresentationTest.keepsLinkToNextPage`.

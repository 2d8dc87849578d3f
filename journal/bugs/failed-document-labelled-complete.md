# Three failures of a document left the answer `complete`

Independent tests of documents, guards and values, run by models, found them.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `documents-server-error-labelled-complete` | A 500 for a page was taken for a failed conversion. The repeated request accepted any type and got HTML, which is `not_rdf` | The 500 is an `http_error`. Only a Notation3 file is requested again, since it can be read unconverted | `DocumentLoadingTest.keepsServerErrorUnlessUnconvertedFileIsRdf` |
| `guards-anonymous-context-in-complete-answer` | `ContextLoader` dropped the flag of an anonymous copy, and a context has no manifest entry | Such a context counts as not loaded, so its documents fail | `DocumentLoadingTest.failsDocumentWhoseContextIsAnonymousCopy` |
| `values-gzip-second-member-cut` | The JDK's decoder ends without an error at a later member whose header is cut or damaged | The decoder of Commons Compress, which Jena already needs, rejects it | `ResponseHandlingTest.readsGzipMembersOnlyIfAllAreIntact` |

Repeating the request for RDF after a 500 would only have moved the first bug to two errors in a row.

**Costs:** an empty page on Node Solid Server, which answers 500 for it, makes an answer partial. Documents whose context is at a saturated pod give no rows instead of possibly wrong ones.
Bytes after the last gzip member, other than [padding](gzip-trailing-padding.md), fail the document.

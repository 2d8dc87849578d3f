# A revalidated container hid an edit for up to 60 s

- **Found by** an independent test of documents and servers, run by a model. Script: `documents-stale-container-after-edit`.
- **Symptom:** a query that selects posts by their container's `dc:modified` missed an edit, and was `complete`.
- **Cause:** Community Solid Server keeps a container's entity tag when a member changes, and answers 304.
- **Fix:** `Validators` keeps no tag of a container, which is a URL that ends with a slash or has an LDP container type. A tag that is derived from a modification time in seconds
  has the same flaw for two edits in one second, so it also keeps none of a response whose `Date` is within a second of its `Last-Modified`.
- **Cost:** such documents are transferred again in full. The number of requests is the same.
- **Test:** `SharingTest.revalidatesNeitherContainerNorDocumentReadRightAfterItsEdit`.

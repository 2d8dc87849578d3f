# A changed document reverted, and a cached 404 was reused too long

Found by black-box checks of the refresh fields, before their release.

- **The own post vanished.** A public document was cached under the user's credential. The `changed` query read it anonymously,
  since it was by then known to be shareable, and the next query found the older entry first. A response for a changed document
  now removes the entry of the other scope.
- **A proxy answered for a changed document.** Its request had no `Cache-Control: no-cache`, and could join an ordinary one.
- **Reuse outlasted `reuseSeconds`.** A redirect or a 404 has no fetch time, so it counts from the acceptance of the query that
  retains it. One from the cache was up to `maxAgeSeconds` older. A retaining query now gets only documents from before its acceptance.

`CacheUseTest` covers all three.

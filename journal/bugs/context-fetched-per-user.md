# A shared JSON-LD context saturated its pod

- **Found by** an independent test, run by a model.
- **Symptom:** 120 users at 30 a second read profiles with one context, which had an `ETag` and no lifetime. Over half got no row.
- **Cause:** each user requested the context with their own token, and a context accepts no anonymous copy.
- **Fix:** a context is requested anonymously first, and its response is shared as at a uniform origin. One that is refused, `private` or
  varies on `Authorization` is requested with the credential.
  Each node [compiles it once](../shared-contexts.md).
- **Tests:** `SharingTest.sharesAContextWithoutLifetimeAmongAllUsers`, `ExternalServerTest`, `SharedContextsTest`.

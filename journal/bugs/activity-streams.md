# ActivityPub documents were `not_rdf` or a `parse_error`

- **Found by** an independent test, run by a model.
- **Symptoms:** a server that sends JSON-LD only for an Activity Streams media type gave 0 rows and `complete`. A note that uses the Activity
  Streams context failed if `www.w3.org` was blocked or down, as did every `application/activity+json` document, which implies that context.
- **Fix:** `Accept` names both types, with the weight of other JSON-LD, so a server that ignores the profile parameter ranks them as before.
  The W3C's context file is bundled, and `--json-ld-context` preloads others or replaces it.
- **Cost:** 108 more bytes in each HTTP/1.1 request. The bundled copy does not follow later changes to the published context.
- **Test:** `ExternalServerTest`.

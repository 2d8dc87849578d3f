# A page on any origin could start queries

**Found by:** An independent test of the guards, run by a model. Script: `guards-api-guard-gaps`.

**Symptom:** With anonymous access, a POST of `text/plain` from an origin outside `--cors-origin` ran a query over the
cluster's private origins. So would an image whose URL is a `/sparql` call.

**Cause:** The node only omitted the CORS headers, and browsers send such requests without a preflight.

**Fix:** `CrossOriginGuard` answers 403 to the calls that start a query if `Sec-Fetch-Site` names another origin. Over plain
HTTP, where browsers omit that header, it compares `Origin` with `Host`, unless the request needed a preflight.

**Cost:** A link on another site to a `/sparql` URL gets 403. Over plain HTTP to a host other than `localhost`, a browser's GET
has neither header, so an image there still starts a query.

**Tests:** `QueryApiTest.startsNoQueryForAForeignPage` and `startsNoQueryForAnImageOfAForeignPage`.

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

**Still open:** `guards-foreign-get-over-http`. A page can suppress `Referer`, and its frame then sends the same request as a URL in the address bar. Checking `Referer` would thus stop
no deliberate page, and would refuse the own pages of a proxy that replaces `Host`. Refusing all browsers by `User-Agent` would also refuse the stock clients that call themselves Mozilla,
and requiring a header of ltq's would break the SPARQL Protocol. HTTPS or sign-in prevents it.

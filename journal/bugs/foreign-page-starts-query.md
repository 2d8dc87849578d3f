# A page on any origin could start queries

**Found by:** An independent test of the guards, run by a model. Scripts: `guards-api-guard-gaps`, `guards-foreign-get-over-http`.

**Symptom:** With anonymous access, a POST of `text/plain` from an origin outside `--cors-origin` ran a query over the
cluster's private origins. So would an image whose URL is a `/sparql` call.

**Cause:** The node only omitted the CORS headers, and browsers send such requests without a preflight.

**Fix:** `CrossOriginGuard` answers 403 to the calls that start a query if `Sec-Fetch-Site` names another origin. Over plain
HTTP, where browsers omit that header, it compares `Origin` with `Host`, unless the request needed a preflight.
A GET has no `Origin` there either, and
its page can omit `Referer` and choose `Accept`. It cannot change `User-Agent`, so a request that names a rendering engine needs a `Referer` of the node or of a listed origin.
Stock clients that call themselves Mozilla, such as PowerShell, name none. Basic credentials prove no preflight, since a browser adds them by itself.

**Cost:** A link on another site to a `/sparql` URL gets 403. Over plain HTTP to a host other than `localhost`, so does a URL in the address bar, which is the same request as a frame without a referrer,
and a client that copies a browser's whole `User-Agent`. There, a page behind a proxy that replaces `Host` needs `--cors-origin` for its GETs.

**Tests:** `QueryApiTest.startsNoQueryForAForeignPage`, `startsNoQueryForAnImageOfAForeignPage` and `startsNoQueryForAForeignPagesGetOverPlainHttp`.

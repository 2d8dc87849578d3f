# Any query could block the download of a listed issuer's keys

**Found by:** An independent test of the fixes, run by a model. Script: `guards-query-blocks-issuer-keys`.

**Symptom:** One query met a 429 or 503 with a long `Retry-After` at an issuer's origin, or 20 URLs there that never
answered. After the issuer's next key rotation, all its users got 503 on every node. No release had this bug.

**Cause:** [An earlier fix](issuer-requests-outside-the-fetcher.md) sent the download through the fetcher, where it shared
the origin's pauses and permits with every query.

**Fix:** That part is undone: a node asks a listed issuer directly, as 0.2.0 does.

**Not chosen:** A direct request after a failed fetch, since a query could still delay a sign-in by two timeouts of 5 s.
A fix for both bugs needs a permit that no query can hold and no document's response can pause.

**Cost:** `guards-key-downloads-exceed-pod-limit` is open again. While tokens with an invalid signature arrive, each node
sends a listed issuer up to four requests a second outside the pod limit.

**Still open, from reading the code:** Token requests for client credentials, and the keys of unlisted issuers, go through
the fetcher. A query can thus delay or block them in the same way. For token requests, that is new since 0.2.0.

**Test:** `AuthenticatorTest` verifies the tokens of listed issuers without any `WebLookups`. The test that required the
fetcher, `DpopSignInTest.loadsTheKeysOfAListedIssuerThroughTheFetcherIfItMayBeAPod`, is removed.

# A client that had the first credential could not resume while the issuer was down

**Found by** an independent test of the fixes, run by a model: `credentials-custom-fetch-needs-issuer`, and `credentials-java-renewal-loses-query` with `CASE=issuer`. A regression of [this fix](dpop-key-opens-query.md), never released.

**Symptom.** Without sign-in, each resume with a renewed DPoP token got 503 until the client gave up.

**Cause.** A client with a `fetch` option or a `SignIn` counted as signed in, and added `Ltq-Pod-Credential` only after a 404. The server answers 404 only to a request with `Authorization`.

**Fix.** The Java client adds the header whenever its `SignIn` returns no headers. The TypeScript client cannot see what a `fetch` adds, so it also adds the header after an error that names it.

**Cost.** While the issuer is down, that TypeScript client's resume takes several seconds, since the node retries for 3 s before it answers 503.

**Not chosen.** A 404 for every request without the header: a program with only a valid renewed token would lose its query whenever the issuer is slow.

**Tests.** `LtqClientTest.sendsTheQuerysCredentialAtOnceIfTheSessionHasNoHeaders` and `pod-credentials.test.ts`. The signed-in client of `LtqClientTest` now sends `Authorization`.

# Any query could block the download of a listed issuer's keys

**Found by:** An independent test of the fixes, run by a model. Scripts: `guards-query-blocks-issuer-keys`,
`guards-key-downloads-exceed-pod-limit`.

**Symptom:** One query met a 429 or 503 with a long `Retry-After` at an issuer's origin, or 20 URLs there that never
answered. After the issuer's next key rotation, all its users got 503 on every node. Token requests for client credentials
were delayed in the same way. No release had this bug.

**Cause:** [An earlier fix](issuer-requests-outside-the-fetcher.md) sent these requests through the fetcher, where they shared
the origin's pauses and permits with every query.

**First attempt:** Asking a listed issuer directly again, which exceeded the pod limit.

**Fix:** Requests to issuers stay within the pod limit, but do not depend on documents:

- They have a queue of their own, with every second turn. In it, a listed issuer's requests get every second turn.
- A document's `Retry-After` does not pause them, and its timeout does not get them skipped. An issuer's own refusal pauses the
  requests of other clients for at most 5 s. Requests to a listed issuer neither start nor obey a pause, as in 0.2.0.
- If requests that are over a second old hold all permits, the newest is cancelled and repeated later. A listed issuer's request
  can also displace one to an unlisted issuer, whose URL a user chooses.

**Not chosen:** A permit that no query can hold, which would slow every pod, since any origin can be a token endpoint.

**Cost:** At a saturated pod, each issuer request waits about a second, and behind hanging requests about 2.6 s. Loading a listed
issuer's keys needs a cluster that can fetch, unless the policy blocks the issuer's origin; known keys last five minutes.

**Tests:** `IssuerRequestTest`, and `DpopSignInTest.loadsTheKeysOfAListedIssuerThroughTheFetcherIfItMayBeAPod`.

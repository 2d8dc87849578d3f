# Queries with the same client credentials shared nothing between nodes

**Found by:** An independent test of the fixes, run by a model. Script: `guards-client-credentials-not-shared`.

**Symptom:** Three queries of one client on three nodes sent about 100 requests for 50 documents, and two ended as
partial. No release had this bug.

**Cause:** Since [an earlier fix](issuer-requests-outside-the-fetcher.md), each query's node obtains its own token, and
the owners used the scope of that token instead of the client's.

**Fix:** The node gives the owners a `PodCredential.IssuedToken`: the token, and the hash of the client credentials,
secret included, which is its scope. Only the peer protocol can decode this type, so no API request can supply a hash.
One scope now has several tokens, so the scheduler detects a renewal by `Credential.tokenScope`. A waiter that joined a
request with another node's token uses up no retry if the pod refuses that token or demands a nonce.

**Cost:** Two more hashes when a session gets a token. A pod that demands nonces may challenge each node's key once.

**Tests:** `BoundCredentialTest.sharesResponsesBetweenTheNodesOfOneClientOnly`, `readsNoIssuedTokenFromJson`,
`sendsNoQueuedRequestWithAReplacedTokenOfTheSameClient` and `servesAllNodesOfOneClientIfEachKeyGetsANonceChallenge`,
`ClusterFetcherTest.passesRenewedCredentialToOwnerBeforeAndAfterTheFirstRequest`.

# Did a promise become weaker after 0.3.0?

docs/guarantees.md has gained assumptions since b095ab57. Each was compared with that release's manual and code, and the scripts of its bugs were run on a build of that release, once.

| New text | 0.3.0 | Verdict |
| --- | --- | --- |
| Some nodes without a route never hand their pods over | A known issue. `faults-unnamed-servers-refuse-node` read 42 of 48 pods, and `faults-unrouted-majority-keeps-pods` 7 of 30 | The same |
| A restarted process does not complete a majority | A known issue. `storage-two-crashes-one-return` and `storage-coordinator-majority-does-not-vote` get 503 | The same |
| A node without an issuer's keys blocks its queries | A known issue. In `clients-executor-without-keys-blocks-resume`, both other nodes refuse the resume for 40 s | The same |
| A query that spans an upgrade is partial or fails | Its deployment page had the same four outcomes | The same. The sentence was [untrue for logs of 0.3.0](bugs/outdated-logs.md) until 11e6ef3a: `answers-upgrade-misses-later-pages` got `complete` with 2 of 3 rows, and now gets `partial` |
| A node that is declared dead has ended | No such command. A lost node's permit was held back for 15 minutes, as it still is without the command | Binds only an operator who uses it |
| A server passes a request on within 0.5 s of answering it or a later one; a direct origin, of reading it | Every server had to do so within 0.5 s of reading, which excepted any proxy. `guards-nginx-stalled-backend` got 65 requests in a second, and now gets 10 | Stronger, and the same for a direct origin |
| A stalled backend's pods keep their owners and have known roots, and an origin's backends stall together | Within that exception. The three `guards-stalled-backend-*` scripts got 44, 45 and 44 | No weaker |
| Keys and proofs | The section is unchanged. `storage-power-loss-forgets-keys` and `faults-concurrent-keys` pass on 0.4.0 | The same |
| A query reuses only documents of the same user, client and credential | No reuse | Extends the promise to a new feature |
| A pod accepts a token until its stated expiry, or says that it does not | Unstated but the same for a JWT. A token without `exp` was tested after a 403 or 404: `guards-opaque-token-revoked-in-query` was `partial`, and is now `complete` with 3 of 6 rows | **Weaker** for such a token if it is revoked after the query has read a private document. Stronger if it expires. [No replacement was found](bugs/opaque-token-expiry.md#revocation) |

Promise 5 also refers to the known problems of performance, and has the same words as before. These were compared only by reading:

| New or changed problem | 0.3.0 |
| --- | --- |
| A slow or overloaded provider delays every query that reads it | Listed only for HTTP/1.1, but its backlog [had no bound](slow-servers.md#problem) over HTTP/2 either |
| One node's backlog makes the cluster refuse queries | Stated on the page about failures |
| A TLS handshake for each subdomain | The same |
| Under lasting overload, [more queries are accepted, and they are slower](admission-transients.md) | **Weaker in degree.** The changelog says so. On too few cores, [a burst of joins](bugs/cheap-run-hides-costly-burst.md#too-few-cores) also has more accepted |

# A Java client with a valid session lost rows, its stream or its query

**Found by** two independent tests of the clients, run by models: `clients-java-stale-token-at-takeover`, `clients-java-renewal-failure-ends-stream`, `clients-java-dpop-call-fails-at-balancer`, `clients-own-query-not-found`, `clients-java-backlog-delays-renewal`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A takeover got an expired token | A call's body was built once | Each attempt builds its call anew, and none starts after `close` |
| One exception of the session ended a stream | A renewal replaced the stream's connection | It uses a connection of its own, and a failure is retried a second later. The command keeps its credential while the file is invalid |
| A slow reader passed no token on | Only `progress` events triggered the check | Any event does, at most once a second |
| `invalid_token` after a crash behind a proxy | The proxy repeated a spent proof | Up to three attempts after `invalid_dpop_proof` |
| 404 for its own query on a cluster without an issuer | The client assumed that a token names the owner | It repeats the call with `Ltq-Pod-Credential`. Sending that header always would put a private key into every call |

**Tests.** `LtqClientTest`, `RemoteQueryCommandTest.keepsTokenWhileItsFileIsRewritten`.

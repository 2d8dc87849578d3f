# A query ran although its client got `busy`

**Found by** an independent test of values, run by a model. Script: `values-busy-query-runs`.

**How it showed.** An overloaded node forwarded a submission to a paused peer. The client got `busy` after 3 s, and the query's pods then
received 15-25 requests.

**Cause.** After the peer's silence the node tried the query itself, and passed on its own refusal. The peer ran the query when it
continued, although the forwarded call had been reset.

**Fix.** Once an attempt may have started the query, here or at a peer, its `unavailable` replaces any later `busy`. A query without an
`Idempotency-Key` is cancelled if its client has gone before `accepted`, since nobody can learn its id.

**Cost.** A few calls get 503 instead of 429: 16 of 501 in the script, which pauses a node six times.

**Tests.** `QueryRoutingTest.answersUnavailableInsteadOfBusyIfSilentPeerMayRunTheQuery` and `cancelsQueryWithoutKeyWhoseClientDisconnectsBeforeAcceptance`.

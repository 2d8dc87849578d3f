# Tabs that share a Client ID Document end each other's pod access

**Found by** reading, by a model, and confirmed on Community Solid Server 7.2: after a second consent for one client in one browser, the first refresh token got `invalid_grant`. Script: `clients-shared-client-id-ends-grant`.

**Cause.** The provider's `PickWebIdHandler` destroys the session's earlier grant to that client at each consent.

**State.** Open, and outside ltq. A refresh token needs a consent, and a Client ID Document has one id, so a tab cannot avoid it. Sharing one grant between tabs would take its key out of the page's memory. No answer is wrong: the renewal throws. `client: { name }`, which the manual and the feed app use, registers a client for each grant.

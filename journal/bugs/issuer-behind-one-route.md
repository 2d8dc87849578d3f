# One node without a route to the issuer stopped sign-in on all nodes

**Found by** an independent test of the clients, run by a model. Script: `clients-one-route-blocks-sign-in`. It was a regression of [the fix of issuer requests](issuer-requests-outside-the-fetcher.md), so no release had it.

**Symptom.** After a key rotation, the two nodes that could reach the issuer answered 503 for as long as the third could not.

**Cause.** All nodes load the keys through the owner of the issuer's origin, which kept that origin as long as it reached other servers.

**Fix.** The origins of a listed issuer and of its key set count as named, so the node [hands over its pods](node-without-route.md#one-server-refuses-the-node) if another can connect to them.

**Not chosen.** A direct download after a failure. All nodes would make it at once, and exceed the pod limit at an issuer that is also a pod.

**Cost.** Until the handover, a token with a new key gets 503. An issuer that only `--issuer '*'` admits causes no handover.

**Tests.** `BoundCredentialTest.suspectsItsRouteToAnIssuerOnlyIfThatIsListed`, and the script.

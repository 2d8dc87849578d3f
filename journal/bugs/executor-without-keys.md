# A query is unreadable while its own node cannot load the issuer's keys

**Open,** without an attempt in code. Found by an independent test of the clients, run by a model. Script: `clients-executor-without-keys-blocks-resume`.

**Cause.** A call is forwarded to the query's node, which verifies the token again. If the address guard blocks the issuer, each node downloads the keys itself. One without a route then lacks a rotated key, and after five minutes all keys.

**Possible fix.** The forwarding node could name the user whom it has verified. Whoever reaches the forward port of a cluster without mutual TLS could then act as any user, so that needs a review of its own.
With the issuer's origin in `--allow-origin`, another node [downloads the keys](issuer-behind-one-route.md).

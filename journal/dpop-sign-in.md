# Sign-in with DPoP

## Problem

A Solid-OIDC session has a token that is bound to a key, from an issuer that the user chose. The API accepted only bearer tokens of
issuers listed at start-up, so a normal session got 401.

## Which URL a proof must name

The obvious check compares `htu` with the Host header and the path. It is unsafe here. `htu` has no query, and ltq follows links with
the user's key: a pod that links to its own `/sparql` receives a valid token and proof, and can send both to a node with its own name
in Host. So a proof must name the node's own URL or a `--public-url`.

The first plan also required `ath`, as RFC 9449 does. The source of `@inrupt/solid-client-authn-core` 5.0.0 signs only `htu`, `htm`,
`jti` and `iat`, so that would have refused most Solid apps. `ath` is checked if present.

## Reuse of a proof at another node

Behind a load balancer a proof is valid at every node.

| Option | Why not, or why |
| --- | --- |
| A set of used proofs per node | One reuse per node: 59 on 60 nodes |
| Nonces that name a node | A balancer sends the retry to another node, and Inrupt's library does not answer nonce challenges |
| A znode per proof | Puts the coordinators on the path of every query |
| One registrar per proof, by hash | Its pause stalls, and its crash forgets, a share of all proofs |
| Two registrars and a timeout | A paused one costs the timeout, and a short timeout admits a reuse |
| **A majority of three registrars** | One round trip inside the cluster, no timeout on the path when one fails, and any two majorities intersect |

Only the last was built. Bearer tokens do not take this path. A reuse succeeds only if two of a proof's registrars lose their memory
within four minutes. A forwarded call is not checked again, since its proof is spent and the forward port admits only members.

## Lookups for strangers

With `--issuer '*'` anyone can make a node fetch a URL by inventing a token. The client for token endpoints applies the address guard
but no pod limit, and spacing per node would still let 60 nodes send 120 requests a second. The discovery document and the keys
therefore go through the cluster's fetcher, and the profile is read by a one-pattern query, which reuses redirects, syntaxes and memory
bounds. The signature is checked before the profile is read. Listed issuers are still asked directly: they may have private addresses.

## Stale keys

Old keys were refreshed in the background while the request used them, so the first request after any idle time was judged by keys of
any age. Now the refresh starts at four minutes and a request waits for it from five. The cache of verified tokens had added five more
minutes; it now remembers which key set verified a token, and trust, expiry and the profile are checked at every call.

## Issuers in the policy

Keeping `--issuer` per node and adding a run-time list would have left rolling restarts working, but a compromised issuer could not
have been removed without one. The issuers are now an ordinary policy field. A stored policy without the field gets the reading node's
`--issuer`, in its replaced policies too; an empty default would have made the upgrade discard run-time changes. Removing the last
issuer refuses all tokens rather than making the cluster anonymous.

## One registry

The [independent check](independent-check.md#feeds-keys-and-sign-in) reused proofs after restarts. They are now stored and [imported](idempotency-keys.md#catching-up) with the idempotency keys.

## The Java client and the command

`ltq-api` has no JOSE library, so it only defines `SignIn`, and `DpopSignIn` reuses the fetcher's signer and token client. A second signer on the JDK's
classes would have spared programs the dependency on `ltq-fetch`. The command needs `--sign-in`, because `--credential-file` alone has always made an anonymous query.

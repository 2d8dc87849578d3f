# Private documents for apps

## Problem

A pod wants a proof, signed with the token's key, for every request. A browser library keeps that key and its token to itself: Inrupt's
session offers only `fetch`. Client credentials work, but they are a lasting secret for the whole account.

## Options

| Design | Cost | What ltq holds |
| --- | --- | --- |
| The browser signs each proof on demand | A round trip to the browser on each of about five traversal levels, and after each retry or nonce. Chromium signed in 77-89 µs (three runs of 5,000 on a busy server), so CPU is no obstacle; but at about 600 bytes a proof, a homepage of 1,200 documents uploads 0.7 MB and one of 10,000 uploads 6 MB. The query stalls when the tab sleeps. Stock libraries expose no signer | No key |
| The app's refresh token is redeemed for another key | Impossible: RFC 9449 binds a public client's refresh token to its key | |
| ltq makes the key and redeems a second authorization | A takeover needs the key and the refresh token on another node, so they must be stored, or sealed under a cluster secret; and ltq must serve a redirect page | A refresh token |
| **The app makes a second authorization for an exportable key** | One more consent page per page load | A key, and tokens that expire |

Only the last was built; the first was rejected on the figures above, of which only the signing time is measured. It needs nothing new
in the server, since the result is a `dpop` credential, and the refresh token stays in the page's memory. The grant is a separate client
at the provider, so the user can revoke it alone. Its weakness is that Solid has no read-only scope.

The second authorization runs in a popup, because a top-level redirect would drop the first session, which also lives in memory. A hidden
frame with `prompt=none` would avoid the click, but it needs third-party cookies and yields no refresh token.

## Renewal

A resume with a new credential replaces that of a running query, so renewal and takeover are one call. The client polls
`getPodCredential` as events arrive, and needs no timer or subscription.

Two guesses were wrong, and the test against Community Solid Server showed both:

- Requests that were already queued kept the old token and were to be retried after a 401. That server accepts a token for 120 s past
  its expiry and then treats it as none, so a public document would come back in its anonymous variant without any 401. A request whose
  credential was replaced is now resubmitted when it leaves the queue.
- A backend was to listen for `NEW_TOKENS`. Inrupt's Node library 4.0.0 emits it at login but not on its background refresh, so ltq never
  saw the second token. `createPodAccess` now drives the refresh itself and signs the calls to ltq.

## Anonymous queries with a credential

Their id was the only guard of private rows, and it was logged. They now belong to a hash of the credential. For `dpop` that covers the
private key and not the token, so that renewal keeps access; a thumbprint would not do, because every pod has seen the public key. Logs
hold a third of an id: the log's location and 16 of the 128 random bits.

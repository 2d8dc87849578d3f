# One state machine for client credentials

## Problem

Three layers held and repeated a query's requests: the probe of tokens without an expiry, the session of client credentials, and the
owner's wait for a renewed token. The first two ran on a static pool with real-time timers, so no simulation could drive them. The second took a
lock for every request of every query with a credential, because a resume may replace a token with client credentials.

## Design

The probe is [gone](bugs/opaque-token-expiry.md). `CredentialSession` reads one volatile field per request and result, and only forwards until it
gets client credentials. From then on, it passes batches and results to a `CredentialStateMachine` (valid, suspect, renewing, rejected) on one
of the node's event loops, which also runs the timer and the token requests. `CredentialSessionTest` runs it on one thread with a manual clock.

| Option | Outcome |
| --- | --- |
| Run the machine on the query's own loop | Saves client credentials one handoff each way. Not built: the fetcher's interface would have to carry the loop through every decorator |
| Move the owner's wait for a renewed token (`TokenRenewals`) into the machine too | Not built. Repeating a request needs its URL, so every query with a token would keep a record per request. The owner has that record anyway, compares the expiry with the pod's `Date`, and takes no lock and no private timer |

The change was not timed. The lock that it removes was rarely contended.

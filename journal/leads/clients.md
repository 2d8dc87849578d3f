# Leads from an independent test of the clients, run by a model

Tested at 6a36ad67.

## What ran without a violation

| Test | Counts |
| --- | --- |
| Community Solid Server 7.2, four users with client credentials and one anonymous reader. Two nodes killed, one paused for 7 s, the server paused for 2.5 s. Once with learned storage roots, once with a pattern and `--uniform-origin` | 194 queries, all complete; no foreign row; row counts agree with the manifests; about 3,100 requests, at most 10 a second for each pod (WebID profiles not counted) |
| The same server: private names with 31 special characters; 23 files of mixed types; 12 changes of an ACL, read by three readers at a uniform origin | 31 of 31 read; complete; 36 of 36 answers current |
| 16 TypeScript clients with `createPodAccess` (half behind nginx) and one Java client with `DpopSignIn`; tokens of 30 s; eight faults (SIGTERM, SIGKILL, SIGSTOP, two of them on two nodes) | 627 queries, all complete; the 572 of TypeScript checked for order, pages, manifest and isolation; 16,560 requests, at most 10 a second for each pod |
| The feed app in Chromium against Community Solid Server: login, a closed and reopened popup, grant, paging, five quick refreshes, a paused and a killed node, reload, logout | one pass |
| The console with a bearer token of Community Solid Server | one query, 15 of 15 private rows |
| The embedded engine: 25 instances, 12 threads with different credentials, cancellations, `close()` under load | 1,481 queries; no foreign row, hang, or growth of threads and descriptors |
| `/sparql`: 27 unusual terms parsed back from eight formats, with their values compared; requests of 3 and 20 MB; three stalled readers beside a forwarded download | no difference |
| `ltq query`: 13 sets of unusual seeds and limits, 18 string parameters, 15 term parameters | no wrong value |

## Seen, but minor or not promised

- `/sparql` ignores unknown parameters, so a misspelled `required` or `maxDocuments` has no effect; the JSON API refuses unknown fields. `within=` with an empty value removes the restriction.
- `within` compares the scheme by case: `HTTP://host/b/` gives `complete` with no row. It is of the kind E6.
- `--parameter 'p=<#me>'` is refused although `--base` is given. `--string-parameter` with an odd number of `"` prints two warnings of picocli; the value is right.
- `getManifest(id, { outcomes: [] })` gets 400.
- A variable with a character beyond U+FFFF, which SPARQL's grammar allows, is `invalid_query`.
- On Community Solid Server, a private URL with `//` in its path is `credential_rejected` under a valid DPoP token.

## Not tested

- A grant for another WebID in the popup: the script did not get through the provider's change of account.
- A grant that ends with another error than `invalid_grant`, such as `invalid_client`, is no `PodAccessError`, so the feed app never offers the grant again (authorization.ts, `sendTokenRequest`).
- The feed app says only "Showing public posts only." when pods have also failed (`describeGaps`), and its query lets any friend's document attribute a post to another author.
- A browser has six HTTP/1.1 connections to a node, so six streams may block `cancelQuery` and resumes.
- A `getPodCredential` that returns a new token at every call, with responses slower than 500 ms, may make the TypeScript stream resume after every `accepted` and never deliver a row.
- Without an issuer, a submission that is repeated after a bearer credential's renewal has another owner, so its key may start a second query.
- `ResponseOutputStream` may cut a steady but slow `/sparql` reader, because one write waits until much of the socket's buffer has drained. [Shown and fixed](../bugs/steady-slow-reader-cut.md).
- A takeover between nodes with different locales (clients-locale-changes-rows).
- Community Solid Server with subdomains, ACP or TLS; browsers other than Chromium.

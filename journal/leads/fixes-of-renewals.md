# Runs and leads: fixes of credentials, keys, clients, the cross-origin guard and `required`

From an independent test of the fixes, run by a model, on shared cores. It covers 9518134a..d7cbd954.

- **Read and run:** e6779707, 47372ef4, c18fc3f7, and the batched key lookups of ccda3c7a.
- **Only read:** 849cc9f5, e858ea15, 9d9f8860, the server's side of 5c5173c5, and the tests of 2e0bff10.

## Finds, worst first
| Script, `credentials-*` | Shown | Control | 6a36ad67 |
| --- | --- | --- | --- |
| resumed-token-expires | 3 of 3 | passes | passes |
| custom-fetch-needs-issuer | 2 of 2 | passes | passes |
| java-renewal-loses-query (the same two, in Java) | 2 of 2, and 1 of 1 | both pass | not run |
| unsent-token-owns-query | 2 of 2 | passes | passes |
| upgrade-required-fails | 2 of 2 | passes | does not apply |

## Runs without a find
- **Upgrade from 6a36ad67,** at 6f7a26f4, with 11 ended and 11 unfinished queries: first, renewed, expired and opaque DPoP tokens, bearer tokens, and `required`. All opened, with the same rows, and the ended ones with the
  same manifests. Only the five unfinished ones with `required` failed. DPoP keys counted as new, as the changelog says.
- **Clients of 6a36ad67 on the new server:** 12 TypeScript streams with tokens of 8 s and a killed node were complete. The command ran a query, and resumed it with a renewed DPoP token.
- **Keys under faults,** 2 runs at ab714ca1 with 700 users who share a DPoP key, renewals, two pauses and a kill: each of 6,241 keys had one query, no bound key got `busy`, and no complete answer had another user's row.
- **Cross-origin guard:** 8 combinations of headers answered as documented. No real browser was used.

## Changed tests
| Test | Verdict |
| --- | --- |
| `LtqClientTest`, `pod-credentials.test.ts` | They assert the opposite body, as the fix intends, and add the header and the later owner. As strict. They require the first attempt's token as the owner even after a 503, which is `unsent-token-owns-query` |
| `RequiredDocumentsTest`, `AnswerVerifierTest` | Stricter: hints became errors, and the old cases moved to preferences files. `failsIfPathLaterEnters...` now runs under `solid` only, which the new rule needs |
| The verifier (`isExtendedProfile`) | Stricter for `not_rdf` and `blocked_address`. Looser for a denied profile of a profile, which the journal states |
| `InterruptedLogTest` | It lost "an unreadable log must expire". `OutageTest.expiresLostLogDespiteRenewals` replaces it for a lost disk. A log that is unreadable while its node is stopped is now renewed, by design |
| `OutageTest`, `TestCluster`, `RawLedger` | Only signatures and hooks changed in the existing cases |
| 2e0bff10 | All stricter |
| expectations.tsv | Three rows `fails` and one `unsteady` were removed. Those scripts were not run |

## Leads
1. Seen in both key runs, not isolated: many answers were partial (1,590 and 1,344), in the second run nearly all by `timeout` of a working pod (P10). The mock pod shared its event loop with the load, so the harness may be the cause.
2. Read: a 503 of `RenewalVerifier` arises outside `searchLog`, so it does not renew the retention. An interrupted query can expire while its owner's issuer is down.
3. Read: a reloaded page and `ltq query --resume` have no first credential. They lose the query if the nodes may not fetch from the issuer, although the changelog says "as the clients do".
4. Read: in Java, a change from a JWT to another user's client credentials between two attempts now names the first user as the owner, and resumes that user's query with the second credential.
5. Read: `selectErrorCode` matches the raw path. A repetition at `//v1/queries` with an invalid token may get a second query instead of 422.
6. Read: a repeated submission has the first credential in a header, also with sign-in. Tokens may have 64 KiB, but all headers only 32 KiB.
7. Read: a document on the `required` path outside `within` fails the query at once, but not if a redirect on the path reached it earlier. That still depends on the order of responses.
8. Read: `ltq verify` may disagree with 849cc9f5, which did not change it.

Not tested: the embedded engine, the console, TLS, and any cluster with `--issuer`.

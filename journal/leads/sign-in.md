# Runs and leads: clients, sign-in and pod credentials, at 77b7376e

From an independent test of the clients, run by a model. All scripts but one use `clients-provider-support.mjs`'s mock provider; that one imports only a function from it.

## Finds, worst first
| Script | Shown | Control | 6a36ad67 |
| --- | --- | --- | --- |
| clients-one-route-blocks-sign-in | 2 of 2 | passes | passes |
| clients-issued-opaque-token-expires | 2 of 2 | passes | fails |
| clients-embedded-client-credentials-starve | 2 of 2 | passes | passes |
| clients-profile-lookups-collapse | 2 of 2 | passes | fails |
| clients-executor-without-keys-blocks-resume | 2 of 2 | passes | not run |
| clients-sign-in-command-loses-query | 2 of 2 | passes | not run |
| clients-rotation-during-download-refused | 2 of 2 | passes | not run |

## Runs without a find
- **Faults under load,** 3 runs of 120-150 s with 24 TypeScript clients (DPoP, client credentials, bearer) and tokens of 10-20 s: a listed issuer with a key rotation every 13 s, `--issuer '*'`, and no issuer. Faults: SIGKILL, SIGTERM, pauses, partitions, and a paused majority of coordinators. Of 1,506 queries, 1,501 were complete and 5 partial (lead 1). Rows always equalled the manifest and belonged to the right user, no call failed, and no pod or issuer got more than 10 requests in a second.
- **Preemption for issuer requests,** 6 phases with slow documents and a paused server on the issuer's origin: at most 10 requests in a second.
- **600 new clients with client credentials** at 25 a second: 270 complete, the others partial. The next client was served at once.
- **Community Solid Server 7.2,** 24 commands (`--sign-in`, and embedded) with kills and pauses: all complete, with 60 rows of 80 files. The other 20 had a `:` in the file name, for which the server answers 404 to a plain public fetch too; that was a fault of the test data.

## Leads
1. Seen in one run, not isolated: coordinators paused for 25 s, with a key rotation and a token's expiry in that time. Renewals got 503 "cannot load the signing keys", and 5 queries listed working pods as `failed`, `credential_rejected` (P10). The run without rotation had none.
2. Read: a token request has a deadline of 10 s whatever the query's `timeoutMs`, so a token endpoint's `Retry-After: 15` skips all documents of a query that could wait.
3. Read: a token endpoint's timeout or 502 lists pods that were never asked as `failed`, `credential_rejected`. Timeouts gave that reason in the runs with a paused server.
4. Read: `Identity.haveDifferentUsers` does not refuse a switch between client credentials and another user's JWT, although docs/apps/http-api.md says so.
5. Read: one pod that answers 401 to every token makes each client that meets it request a new token, up to once a second, from an issuer that serves ten requests a second.
6. Read: a profile whose JSON-LD context is briefly unavailable may give 401 instead of 503.

Not tested: `ltq verify`, the feed app and the console. `/sparql` and `RowBudget` were only read. The Java client ran only within the command. No run used TLS or HTTP/2.

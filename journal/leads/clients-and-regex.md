# Test of the clients, the command, /sparql and regular expressions

An independent test of cd53ac99, run by a model.

## Finds

Each script showed its bug in 2 of 2 runs, and its control passed.

| Script | Bug | At 6a36ad67 |
| --- | --- | --- |
| `clients-java-account-switch-mixes-users` | Bob's private rows in Alice's `complete` result | Passes |
| `clients-regex-fallback-fails-query` | A keyword list or `.{0,200}` fails the query | Passes |
| `clients-regex-result-depends-on-length` | Other values on a long text | Two cases pass, and two fail the query |
| `clients-typescript-retry-sends-expired-token` | No rows after an outage, despite a valid session | Passes |
| `clients-java-renewal-submits-twice` | One submission starts two queries | Passes |
| `clients-cli-operator-token-setting-ignored` | `--data-dir` discards the cluster's own token setting | Passes |
| `clients-console-reload-shares-history` | A query's text enters the next user's history | Not run |
| `clients-regex-replace-quadratic` | The manual's linear time does not hold for `REPLACE` | Fails too |

The `clients-regex-*` scripts share `clients-regex-support.mjs`.

## What passed

| Area | Run | Result |
| --- | --- | --- |
| Load with faults | Two runs of 85 s on three nodes, with and without an issuer: ten TypeScript clients and two commands, 7 s tokens renewed every 2 s, 7 kills and 6 pauses | All 182 queries were `complete`, and their rows matched the manifest, the order and the user |
| `/sparql` | 144 responses of up to 9.6 million characters: ten formats, complete and partial, over HTTP/1.1, HTTP/1.0 and nginx, with 116 mostly ill-formed numbers and booleans | Equal lengths on all three routes. Oxigraph parsed every graph and the small complete TSV result |
| Regular expressions | 12,660 random `REPLACE` calls, each with and without `RegexSimulation`; 3,012 had a match. No loop had a body that can be empty | One difference, listed below |
| Console in Chromium | Eight scenarios: a change of user after the end, during a top-k query and after an error; two reloads; a renewal; exports; a paused node | No row, manifest entry or error of the previous user remained |
| Command | 34 combinations of parameters, seeds, variables and a configuration file | As documented, apart from the leads below |

## Leads

Seen once:

- A token that is pasted over the old one never reaches the console's running query, which ended `partial` with 81 `credential_rejected`. By reading, the same holds for any client with only `getToken`, `setTokenSupplier` or `--token-file`, since only a `podCredential` is polled. The label is right, but the manual does not state the limit.
- `REPLACE(?text, "\\B.", ...)` on a short text splits an emoji's surrogate pair, and the value has `?` in its place (JDK 17). [Fixed](../bugs/regex-result-depends-on-length.md).
- `--parameter x=ex:a#b` becomes `ex:a`, because `#` starts a Turtle comment. `--base` does not apply to `--parameter 'x=<#me>'`, which is refused.
- `LTQ_SEED='A B'` and `LTQ_SEED='A,'` are each fetched as one URL, without a warning.

Only read:

- A Java stream that starts without a credential sends one at its resume if the user has signed in meanwhile, and probably gets `query_not_found`. Shown by a unit test, and [fixed](../bugs/java-account-switch.md).
- `LTQ_DATA_DIR` does not override `server` in a configuration file for `cluster policy`, although variables rank above files.
- `cluster start` now drops `LTQ_TLS_CERTIFICATE`, `LTQ_TLS_KEY` and `LTQ_BIND` without a message. It has no such options, and its nodes used to inherit the variables.
- Pasting the first token deletes the console's anonymous history, which includes every entry of 0.2.0.
- `ResumingQueryStream` calls the session before it returns an event, so a stalled issuer delays rows that have arrived.

Not run: the feed app and `@ltq/solid` against a real Solid server, the embedded engine as a library, the console's limit of 100,000 rows, network partitions, and a comparison of regular expressions with Oxigraph.

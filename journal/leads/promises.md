# The promises that the independent tests cite

The [reproductions](../../system-tests/reproductions/README.md) and the records in this directory name promises by these ids. The list
describes release 0.2.0, and has only the cited ids. [The guarantees](../../docs/guarantees.md) and the manual state what holds today.

| Id | Promise |
| --- | --- |
| B1 | "Each finished query returns a manifest of the documents it read. Its results equal the query evaluated over exactly those documents: nothing missing, no duplicates." |
| B2 | "A query is labelled complete only when the declared reachability rule is exhausted. Otherwise it is labelled partial and lists the documents it skipped or failed to fetch." |
| B3 | "Results stream incrementally. A client can resume by query id and offset after any engine node crash, without seeing a row twice." |
| B4 | "A document fetched with one user's credentials never appears in another user's answer." |
| B5 | "Each pod receives at most 10 requests per second from the whole cluster. When overloaded, the engine refuses new queries with an explicit busy reply instead of silently degrading accepted ones." |
| B9 | Hot pods: fetches of a pod that 30% of the concurrent queries reach are shared and capped across the cluster. |
| B10 | Stragglers: joins do not stall when 5% of the pods time out at 3 s and 1% are unreachable, and a node's crash does not lose the query. |
| P1 | The rows of an ended query, as a multiset, equal the query over the RDF merge of the `read` documents, also when partial, cancelled or resumed. A triple in two documents counts once, and blank nodes are local to their document. |
| P2 | The manifest has exactly one entry for each URL (without fragment) that the rule reaches through the documents read, all 200,000 of a hub, and no others except `speculative` ones. Each entry but a seed has `discoveredFrom`. |
| P3 | The status is `complete` exactly when no entry, `speculative` ones aside, is `failed`, `skipped` or an `anonymous_copy`. `denied`, `absent`, `not_rdf` and `redirected` leave it complete. |
| P4 | A `read` entry has `sha256` (hex, of the body after content decoding), `access` (`anonymous` or `credentialed`) and `fetchedAt` (when its request was sent, RFC 3339). |
| P5 | A `redirected` entry has `location`, and the target has its own entry. A chain may have ten steps; a longer one is `too_many_redirects`. |
| P6 | `denied` is a 403 to the user's own request, or a 401 or 403 to an anonymous query. `absent` is a 404 or 410. Both have `httpStatus`; `not_rdf` has `contentType`. |
| P7 | A `failed` entry has a `reason` (`timeout`, `unreachable`, `http_error`, `parse_error`, `too_large`, `too_many_redirects`, `credential_rejected`), `httpStatus` if any, and a `detail` that names the cause, with the line of a syntax error. None of its triples count. |
| P9 | A `skipped` entry has a `reason`: `max_documents`, `deadline`, `pod_rate_limit`, `pod_unavailable`, `limit_reached`, `cancelled`, `blocked_address` or `credential_withheld`. `pod_unavailable` needs a recent failure of that pod, and never hits a seed on a pod that has just recovered. |
| P10 | A fault inside the cluster (crash, pause, partition, lost lease, election, delayed route) never makes a working pod `failed`, `timeout` or `unreachable`. |
| P12 | `end` has `status`, `rowCount`, `counts`, `reasons`, `unreadSeeds` and `unmatchedPatterns`, consistent with the rows and the manifest. `hints` names causes of missing rows, such as a chain that stops at `BIND`, `FILTER` or `GRAPH`. |
| P15 | `maxDocuments` (default 50,000) bounds the entries that are not `skipped`; a redirect and its target each count. At it or at `timeoutMs` (default 10,000) the query ends as partial and lists the remaining links as `skipped`. |
| P16 | Time lost to the engine (`cluster`, `overload`, `throttle`, `parsers`, `memory`) appears as `delay` in the status and extends `timeoutMs` by up to 300 s. A wait for a saturated pod does not. A takeover restarts `timeoutMs`. |
| P17 | `fetchTimeoutMs` (default 3,000) counts from the request's arrival at the pod. It restarts after the head and each 32 KiB of the body, which adds at most 15 s. |
| P18 | `DELETE` ends a running query as partial and returns the status after the end. Cancellation and `timeoutMs` also stop a running evaluation. |
| P19 | With `required`, under any rule, no row or preview is sent before the seeds' documents and those along the path are settled and logged. |
| P20 | If a required document is `failed`, `skipped`, `denied`, `not_rdf`, an `anonymous_copy` or outside `within`, the query ends with `required_document_unavailable`, which names it. `absent` is no error. |
| P24 | `within` narrows any rule to URL prefixes; seeds and redirect targets are exempt. |
| P38 | Every demanded URL has an entry. Any other entry is `speculative`, which only top-k or a takeover causes. Such entries count toward `maxDocuments`, never make the answer partial and never delay `end`. |
| P40 | SPARQL 1.1 `SELECT`, `ASK`, `CONSTRUCT` and `DESCRIBE` are answered as the W3C suite expects. `SERVICE`, updates and extension functions other than XSD casts are refused with 400. |
| P45 | A true `ASK`, or a satisfied `LIMIT` without `ORDER BY`, stops the traversal early; the remaining links are `limit_reached`. |
| P47 | Values sort as in Jena ARQ, except that strings compare by code point and a time without a zone is UTC. `NOW()` is one instant, also after a resume. `REDUCED` is `DISTINCT`. |
| P48 | An unbound or invalid argument leaves an aggregate unbound; `COUNT` and `SAMPLE` skip it. A typed literal of over 1,000 characters matches but has no value. Regular expressions have Java's syntax and the flags `s`, `m`, `i`, `x` and `q`. |
| P52 | Turtle, TriG, N-Triples, N-Quads, Notation3 without formulas, JSON-LD 1.1, Activity Streams and RDF/XML are read under their usual media types, as are JSON with `"@context"`, `"@id"` or a context in its `Link` header, and XML with the root `rdf:RDF`. Anything else is `not_rdf`. |
| P56 | A response serves a query only if it was requested after the query's acceptance, or is fresh by its `Cache-Control` and no older than `maxAgeSeconds` (default 60), `Age` included. |
| P57 | Revalidation keeps a body for at most `maxAgeSeconds` after its last full transfer, even with an unchanged `ETag`. With 0, no conditional request is sent and a post just written is seen. |
| P59 | An anonymous response serves a signed-in user only if it is a 200, neither `private` nor `no-store`, and either HTTP allows it (a positive lifetime or `public`, not `no-cache`, no `Vary` on `Authorization`, `DPoP` or `*`) or its origin is uniform (with `Vary: Authorization`, only if `WAC-Allow` grants public read). |
| P61 | Concurrent queries on any nodes share one request for a shareable document. At a uniform origin, one anonymous request serves everyone. |
| P63 | `accepted` opens every stream, also a resumed one, with `id`, `form`, `variables`, `ordered`, `seeds` and `reachability`. |
| P64 | A row is never retracted. Offsets run 0, 1, 2, ..., and an offset holds the same row on every node and after every crash. |
| P65 | Inserting each row at its `rank` keeps the list in `ORDER BY` order at every moment. Without `ORDER BY`, `rank` equals `offset`. |
| P69 | After `accepted`, any node continues the query from any offset, whichever node has crashed, with no row lost or repeated. The resume takes the query over; a query that nobody resumes expires with retention. |
| P71 | A resume never gets `busy`. A node holds it for up to 3 s, and answers 503 `unavailable` with `Retry-After` if it cannot serve it yet. |
| P72 | A query that had a `podCredential` is taken over by `POST` with that credential. The same call renews the token of a running query, and a failed renewal keeps a valid token. |
| P73 | Results stay readable for `--retention` (default five minutes after the end); then the id gets 404 `query_not_found`. |
| P74 | The same user, `Idempotency-Key` and body (`podCredential` aside) get the same query from offset 0, on any node within retention, after a crash, and while nodes restart or join. A repetition never gets `busy`. |
| P75 | The same key with another body is 422 `idempotency_key_reused`. A refused request binds no key, and another user's equal key is independent. |
| P77 | A DPoP proof is accepted once in the whole cluster, within 120 s of its `iat`, also while nodes restart or join. `ath` is checked if present. |
| P78 | A second use of a key or proof passes only if every node with the record is down or has lost it (with its disk, by a power loss within about 30 s, or for lack of memory). If all three are down, former co-members refuse the key for 30 s, and the proof unless its `iat` is later than the failure. |
| P81 | A response to a request with a credential serves only that credential, whatever its headers say, and never contributes to another user's rows or previews. |
| P82 | No credential is stored on disk, logged, or sent to an origin that may not have it. |
| P84 | `dpop` (EC or RSA key) and `client_credentials` read any pod, also paths with `:`, `@`, `+` or `,` on Community Solid Server 7.2. Tokens from client credentials are obtained and renewed by ltq. |
| P85 | Where the credential may not be sent, the anonymous answer is used, and a 401, 403 or 404 is `credential_withheld`. A token that the pod rejects is `credential_rejected`. Both make the answer partial. |
| P86 | The user is the token's `iss` with its `webid`, else its `sub`. Every call on another user's query gets 404 `query_not_found`. |
| P87 | Without an issuer, all queries are anonymous and readable by id. One that had a `podCredential` also needs it in `Ltq-Pod-Credential`. |
| P89 | A token needs a trusted issuer, `exp`, an RSA or ECDSA signature, an `aud` of `ltq`, `solid` or `--audience`, and an `nbf` at most two minutes ahead. Otherwise, or without a token unless `--allow-anonymous` is set, the answer is 401 `invalid_token`. |
| P91 | With `--issuer '*'`, and for every DPoP token, the WebID's profile must name the issuer as `solid:oidcIssuer`. `--public-url` makes DPoP work through a load balancer. |
| P93 | One user's 429, oversized token, large response or RSA key neither fails nor slows other users' requests. |
| P96 | Private results leave the nodes' disks shortly after their retention ends. The cluster only reads from pods. |
| P97 | No pod sees more than 10 arrivals in any 1,000 ms from the whole cluster, also while nodes crash, pause, join or drain, and whatever the network delay while its owner runs. |
| P103 | `Retry-After` is honored. A 429 to one credential pauses only that credential at that pod; the whole pod pauses only once several users or an anonymous request get one. |
| P104 | Under overload, new queries get 429 `busy` with `Retry-After` before any work, and accepted ones are not degraded. Load does not change `/readyz`. |
| P105 | An overload of JSON-LD, RDF/XML or large documents gives `busy`, not `deadline`, and large documents are not requested again and again. |
| P109 | The target bounds, against each query's floor: first result and 90% of rows at p99 1.5; end at median 1.25 and p99 2; `busy` at most 0.1%; no other refusal; coverage at least 99.9%. A killed or paused node adds at most 3 s, and a slow one leaves 90% of the capacity. |
| P112 | A query may use 30 s of CPU time and 256 MiB (or a fifth of the heap if less), its rows a quarter of that, and a computed string 4 million characters. Beyond that it fails with `cpu_limit_exceeded` or `memory_limit_exceeded`. |
| P118 | Every node serves every call. `/openapi.json` describes every call and field, and responses conform to it. |
| P121 | The manifest call answers 200 once the query has ended and 409 `not_finished` before. `outcome` (a list) and `urlPrefix` filter it. |
| P122 | `/rows?start=&limit=` (defaults 0 and 20) returns a page in final order with the total `rowCount`, without a new traversal, and 409 before the end. |
| P123 | The status call gives `state` (`running`, `interrupted`, `ended`, `failed`), counts, plan and `delay`. |
| P132 | `ltq query` runs embedded, or on a cluster with `--server URL,...`, where it resumes by itself. Ctrl-C does not stop a query on a cluster, and `--resume ID` reads it later. |
| P141 | Every option of every command can be set on the command line, as `LTQ_...` in the environment, or in the `--config` file, in that precedence. `JAVA_HOME`, `LTQ_JAVA_OPTS` and `LTQ_LOG_LEVEL` apply. `ltq node --help` defines each option and its default. |
| P147 | Both clients resume on another node after a failure, lose or repeat no row, and submit no query twice. They send an `Idempotency-Key`, and `Ltq-Pod-Credential` for their own queries. |
| P152 | `DpopSignIn` (`ofSession`, `ofClientCredentials`) signs in, gives each query its pod credential, and passes renewed tokens to running queries. |
| P153 | `@ltq/solid` lets a browser (popup) or backend app read private documents and renews the token during a query. ltq never gets a refresh token or client secret. `PodAccessError` means that access must be granted again. `npm run feed-app` starts the example. |
| P154 | `io.ltq:ltq-embedded:0.2.0` gives the same requests, events and manifests without resume or admission. It is thread-safe, its pod limit and cache apply per instance, and by default it reads only public HTTPS origins. |
| P159 | A load balancer needs no affinity. `/readyz` is 200 while the node can start queries (once a second node runs), and a 503 names the cause. `/healthz` is 200 with `Ltq-Time`. |
| P161 | An added node takes its share of the pods by itself. Faster machines own more pods. |
| P162 | `safeToStop` is true only if every log keeps two running copies without the node and no node still imports keys from it. Crashed or draining nodes do not count as copies. |
| P163 | After SIGTERM, running queries get `--drain-timeout` (15 s) to end, their clients resume elsewhere, and the process exits with 143. Restarting one node after another under load loses no query. |
| P164 | A node that crashes, hangs or is cut off is removed and its pods are taken over within seconds (more slowly if several fall silent). Answers stay right, and its log copies are restored. |
| P165 | A removed node stops fetching by itself and rejoins by itself, also with an old or empty disk. Until then it is listed as down, for up to 24 hours. |
| P166 | With fewer than two nodes, new queries get `unavailable`. With `--log-copies` lowered, fewer than three nodes work while all run. |
| P170 | A row is sent only after two of three nodes have synced it, so it survives the loss of one disk. A process with an empty directory recovers from the others, without a backup. |
| P171 | A node with less than 1 GiB free takes no new logs, still serves queries, and recovers when there is space. A coordinator with a full disk exits and names the cause. |
| P173 | Three coordinators survive one failure, and five two. A follower's loss has no effect, and the leader's pauses fetching for one election. Without a majority nothing is fetched, and the pause does not count against timeouts. |
| P174 | A replacement with the same host name joins without `--bootstrap`. A starting coordinator checks its directory against both others of three, or three others of five; `--trust-data-dir` starts it when another is lost for good. It logs `Serving as`. |
| P177 | `ltq cluster status` shows each node's load, the busiest pods and the down nodes. |
| P181 | Data directories of f72c94a open unchanged in 0.2.0 after all processes were stopped. f72c94a cannot read them afterwards, so a rollback needs a copy. A rolling upgrade from it is not possible. |

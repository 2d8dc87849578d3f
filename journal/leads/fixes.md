# Leads noticed during the fixes of 0.3.0

None was reproduced on real processes.

- **Simulation.** On an intermediate tree, seed 37 of `ClusterSimulationTest` twice listed five working documents as `timeout`. Its faults gave one node a delay of 2.2 s to the pods, two pauses and an isolation of 327 ms. Later trees shift the trace, and pass. The cause is unknown.
- **Large interrupted logs.** One that takes over 3 s to read is never cached, so its status, and a repeated key, may stay 503. Large logs are read one at a time.
- **Memory.** `sortOffsets` runs on an API loop. Projected bodies bypass the executor's budget. One user's waiting queries can hold 90% of the query memory, which delays large takeovers.
- **Pods.** Ten hanging documents that hold all permits can get a working pod's queue skipped for 1.5 s. A host with an underscore gets a TLS server name only where BoringSSL loads.
- **JSON-LD** accepts an IRI with two `#`, and a redefined protected `@type`.
- **Credentials.** A token request may go to any `token_endpoint`. A listed issuer at an address that the policy blocks is asked with the JVM's trust store, and its redirects are followed. Without sign-in, the server may accept another user's credential in a resume.
- **Clients.** A friend's document can forge a post's author in the feed app. Six browser streams to one host can block a cancellation or a renewal.
- **Verifier.** It rejects `max_documents` from the early stop for memory or CPU time if the manifest has fewer URLs than `maxDocuments`.
- **Contract.** Three rules go beyond its text: `required` uses extended profiles under `solid` and `all`; either end of a path with `^` is its subject when it closes a cycle; and `max_documents` also labels that early stop.

# Leads noticed during the fixes of 0.3.0

None was reproduced on real processes.

- **Simulation.** On an intermediate tree, seed 37 of `ClusterSimulationTest` twice listed five working documents as `timeout`. Its faults gave one node a delay of 2.2 s to the pods, two pauses and an isolation of 327 ms. Later trees shift the trace, and pass.
  Outcome: a gap in the simulated TCP, which has no fast retransmission. A trace showed one HTTP/2 connection on which the server's host acknowledged everything, but no byte arrived for 4.9 s after the isolation. That fits a lost response that waits for the server's retransmission timeout, which the delay had inflated. On Linux, with the same delay and loss through a TUN device, the server's timeout was 2.5 s, but the response arrived after 0.48 s with a PING-like exchange and 0.82 s without (one run each). The simulation is unchanged, so other seeds may show this.
- **Large interrupted logs.** One that took over 3 s to read stayed 503: [shown and fixed](../bugs/slow-log-stays-unavailable.md). Large logs are read one at a time.
- **Memory.** Shown in unit tests and fixed: [`sortOffsets` on an API loop](../bugs/node-delays-count-against-readers.md), and [projected bodies outside the budget](../bugs/queued-blocks-unbounded.md). One user's waiting queries can hold 90% of the query memory, which still delays large takeovers, but [no longer expires them](../bugs/refused-takeover-expires.md).
- **Pods.** Ten hanging documents that hold all permits can get a working pod's queue skipped for 1.5 s. Outcome: not a bug, since that pod has just timed out ten times without a response, which is what `pod_unavailable` states; issuer requests are exempt. Not examined: a host with an underscore gets a TLS server name only where BoringSSL loads.
- **Sign-in.** From reading: the WebID profile of a DPoP user is read as a document, so the pauses and hanging requests of its pod still delay that user's sign-in, as in 0.2.0.
- **JSON-LD** accepts an IRI with two `#`, and a redefined protected `@type`. **Kept, by reading:** such an IRI is passed on unchanged, and a definition of `@type` changes no triple.
- **Credentials.** A token request may go to any `token_endpoint`. A listed issuer at an address that the policy blocks is asked with the JVM's trust store, and its redirects are followed. Without sign-in, the server may accept another user's credential in a resume. The first two are **not bugs, by reading:** OpenID allows an endpoint on any origin, and the address guard and the pod limit apply to it; and the operator chose that issuer. The third was [shown and fixed](../bugs/java-account-switch.md).
- **Clients.** A friend's document can forge a post's author in the feed app. Six browser streams to one host can block a cancellation or a renewal.
- **Verifier.** It rejects `max_documents` from the early stop for memory or CPU time if the manifest has fewer URLs than `maxDocuments`. **Kept:** the record does not show a node's memory, so accepting that would pass any engine that stops early.
- **Contract.** Three rules go beyond its text: `required` uses extended profiles under `solid` and `all`; either end of a path with `^` is its subject when it closes a cycle; and `max_documents` also labels that early stop. A fourth, that `required` tolerated an extended profile that is not RDF, is [fixed](../bugs/required-profile-not-rdf.md).

# Working pods were listed as failed

Independent tests of values and documents, run by models, found these.

## Other documents' failures (`values-working-pod-skipped`)
Three resets in a row marked a pod as unavailable for all users, although a server may reset the requests for forbidden paths only. A reset now fails only its own document.
Three documents that hang had the same effect, so a queue is no longer skipped while a request that followed the last timeout is open. Failed connections and a server that does not read still count at once.
Counting resets per user was rejected: one user's forbidden documents would still have cost that user the working ones.

**Cost:** each document of a pod that resets everything is now requested, at the pod limit. **Tests:** the two `readsWorkingPod` tests of `PodLimitTest`.

## Host names that the JDK rejects (`documents-tls-host-with-underscore`)
The JDK neither sends `john_doe.pods.example` as the server name nor compares it with a certificate. For such names `IrregularHostNames` does both, before any request is written; the chain is validated as before.
`SNIHostName`'s constructor for bytes rejects the name too, so it is set through BoringSSL. Where that library does not load, no server name is sent for these hosts. **Test:** `TlsHostNameTest`.

## HTTP_1_1_REQUIRED (`values-http11-required`)
The code was treated as any reset. The request is now repeated on a separate HTTP/1.1 pool, and over HTTP/2 again if that fails, within the usual three retries. Nothing is remembered for the origin,
because one such reset would otherwise make a server that has only HTTP/2 unreachable.

**Cost:** each such document takes two permits. **Test:** `Http1FallbackTest`.

# Behind nginx, a cut `/sparql` result looked finished

**Found by** an independent test of the clients, run by a model: `clients-truncated-behind-proxy`.

**Symptom.** After a node's stop or crash, the client got a part of a CSV or N-Triples result with `Ltq-Status: complete` and no error.

**Cause.** nginx speaks HTTP/1.0 upstream by default. That has no chunks, so the closed connection marked the end.

**Fix.** A result has a `Content-Length` if the call uses HTTP/1.0 or was forwarded. Event streams and JSON bodies already have a visible end.

**Cost.** Such a result is serialized twice, the first time only to count its bytes.

**Test.** `SparqlProtocolTest.announcesTheLengthOfALargeResultOverHttp10`.

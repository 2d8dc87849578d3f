# A node started with a TLS key that was not its certificate's

**Found by:** An independent test, run by a model, as a lead without a script.

**Symptom:** The node started, although no client could complete a handshake with that key.

**Cause:** Neither Vert.x nor the JDK compares a key with its certificate.

**Fix:** Before it listens, the node signs with the key and verifies with the certificate, and exits if that fails.

**Cost:** None.

**Test:** `TlsOptionsTest`.

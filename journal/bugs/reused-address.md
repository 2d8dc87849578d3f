# After an IP address was reused, one node counted as two copies

**Found by** an independent test of the operator's tools, run by a model: `operator-reused-address-counts-twice`.

**Symptom.** After faults that the guarantees cover, a resume repeated some rows, omitted others and was `complete`.

**Cause.** A cached DNS answer led the connection for one bookie to another. The handshake only checked that the replying bookie was registered somewhere.

**Fix.** The reply must come from the bookie that is registered at the host name and port that were dialed.

**Test.** `BookieConnectionTest.doesNotMistakeEmptyBookieForEarlierBookieOnItsPort`.

# A new connection to a bookie sometimes failed

**Found by** two failures of `DiskFaultTest` on saturated cores, each in a node's first write.

**Symptom.** A ledger with two copies failed with "Not enough non-faulty bookies available", although both bookies ran.
With three copies, one would have had a gap.

**Cause.** The handshake checks the bookie's reply against the connection's remote address. BookKeeper stores its channel in a
listener that the connecting thread adds afterwards. If that thread is preempted, the reply arrives first, and the address is
null. TLS connections were not affected, since that listener starts their handshake.

**Fix.** The client sends its request only once the address is known. `ClientHandshakeTest` checks that. In a loop of first
writes, with six JVMs on three cores, 4 of 588 failed before the fix, and 0 of 1,398 after it.

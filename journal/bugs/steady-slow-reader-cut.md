# A reader that never stopped was cut as stalled

**Found by** reading, in an independent test of the clients, run by a model. `load-steady-slow-reader-cut` then showed it: a client that read
12 KB a second got 4 MB of a `/sparql` result of 12 MB.

**Cause.** Linux reports a socket as writable only once a third of its send buffer is free, and that buffer grows to 4 MB. So one write
took longer than the timeout of 60 s, or than the second that `/sparql` allows while all its writer threads are taken.

**Fix.** While a connection has unsent bytes, `ResponseLimiter` tries to flush them every 250 ms without that event. A small fixed send
buffer was rejected: it limits the rate of distant clients, and results that fit into today's buffer would hold a writer.

**Cost.** A timer per writing connection, and a call of Netty's `NioUnsafe`.

**Test.** `StalledReaderTest.completesWritesForSlowReader`.

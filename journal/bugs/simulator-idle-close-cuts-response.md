# The simulator cut a response when it closed an idle connection

**Found by** a model that read the simulator, as a possible cause of the one failure of `blamesNoPodForDelaysOverHttp1`. That it was the cause is not proven.

**Symptom.** With `--idle-timeout-ms`, a healthy pod could cut the body of an HTTP/1.1 response to a slow reader. The engine then correctly lists a failure, which the verifier rejects.

**Cause.** A request counted as answered once its last byte was in the channel's buffer, and closing a channel discards that buffer.

**Fix.** `Http1Connection.closeIfIdle` closes after the buffer is written.

**Cost.** A client that never reads keeps its connection.

**Test.** The simulator's `Http1ConnectionTest`, which fails without the fix.

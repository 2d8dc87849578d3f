# A paused node prolonged a pod's `Retry-After`

- **Found by** an independent test of the core, run by a model. Script: `core-node-pause-prolongs-retry-after`.
- **Symptom:** a node was stopped for 31 s while a `Retry-After` of 30 s ran out. It then skipped its working pods as `pod_unavailable`.
- **Cause:** the end of a pause was on the running clock, which leaves out stalls. And a peer's message that had waited in the
  node's socket started its pause again, which the node then passed on.
- **Fix:** pauses count stalls. The message carries the sender's monotonic time, and the receiver subtracts its age, using the
  clock offset that the connection already measures. No wall clock is involved.
- **Cost:** eight bytes per message. A node that stalls before it has read anything from a new connection cannot know that age.
- **Tests:** `PauseTest.endsPauseWhileTheProcessIsStalled`, `PauseRelayTest.subtractsTheAgeOfItsMessageFromAPause`.

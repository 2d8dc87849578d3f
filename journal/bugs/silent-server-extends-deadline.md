# After a change of owner, a hung server extended every query's deadline

- **Found by** an independent test of the fixes, run by a model. Script: `fixes-silent-server-extends-deadline`.
- **Symptom:** for two minutes after a node stopped, queries with `timeoutMs: 1000` that met a hung server took 4.5 s.
- **Cause:** [an earlier fix](paused-server-outlasts-timeout.md) counted the first 3.5 s of a hold as the engine's delay, although a server
  that never reacts would not have answered the former owner either.
- **Fix:** that time extends the deadline only once the server has reacted. In the script, the queries take 1.0 to 1.2 s.
- **Cost, by reasoning:** a query whose deadline passes before the reaction gets no extension. If the same node recorded another delay for
  the query during the hold, only the time after that one counts.
- **Test:** `PoolDelayTest.extendsNoDeadlineForSilentServerAfterChangeOfOwner`. The earlier fix's test had asserted the bug; its server now resumes.

# A node that started behind a dropping firewall kept its pods for two minutes

- **Found by** an independent test of the core, run by a model. Script: `faults-dropped-route-keeps-pods`.
- **Symptom:** for 141 s, every query listed 18 of 60 working pods as `timeout`.
- **Cause:** after a change of owner, [requests wait for a read probe](paused-server-owner-changes.md), and only the attempts of
  `ConnectionOpener` reported failures to the [route detector](node-without-route.md). A dropped SYN ends no probe, so there was no such attempt.
- **Fix:** a read probe that fails, or is given up before it has connected, reports that too. The script's queries were complete 19 s after the first failure.
- **Cost:** a probe that a response makes unnecessary during its handshake counts as a failure. If no other response follows, that costs one more connection.
- **Test:** `RouteHandoverTest`.

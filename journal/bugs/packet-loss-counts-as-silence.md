# Packet loss counted as the silence of an HTTP/2 server

- **Found by** the simulation's route changes with seed 27, after an unrelated change of timing. It was not shown on real processes.
- **Symptom:** a node's packets were dropped and then rerouted. It listed documents of a working server as `timeout`.
- **Cause:** the silence ran from the write of the oldest unconfirmed request. The host's last acknowledgement came 2.2 s after that, and
  the timeout a second later. TCP's estimate of the round trip, which is subtracted, had already recovered. Why the server sent nothing in that second was not traced.
- **Fix:** if the host acknowledges nothing for 0.5 s after a PING, the silence restarts at its next acknowledgement, at most once per PING.
- **Cost:** a server that hangs behind such a loss times out later by the duration of the loss. A connection whose PING is overdue reads `TCP_INFO` every 50 ms.
- **Test:** `RouteFaultTest.countsNoSilenceOfHttp2ServerWhileItsHostReceivesNothing`.

# A refused connection failed a query that began after the server's restart

- **Found by** simulation seed 770 at f688cc9e.
- **Symptom:** a query that began 0.2 s after a server had restarted listed one of its documents as `unreachable`.
- **Cause:** a slow node learned 2 s late that an attempt had been refused, and that failed every request which was then waiting for the origin.
- **Fix:** as [for a skipped pod](../unavailable-pods.md), a failed attempt stands only for queries that were accepted before it began. The others get another attempt.
- **Cost:** at a server that is down, a query's first requests can take two attempts instead of one.
- **Test:** `RouteFaultTest.failsNoQueryByARefusalFromBeforeItsAcceptance`.

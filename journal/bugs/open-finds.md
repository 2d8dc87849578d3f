# Finds that are still open

All were found by independent tests, run by models. None has had an attempt at a fix yet. Each script's report has the details.

| Script | Cause | Possible fix |
| --- | --- | --- |
| `faults-two-copy-log-blocks-resume` | Recovering a two-copy ledger waits 10 s for the hung bookie | Give such a log a third copy sooner, or shorten the timeout in a recovery |
| `storage-open-ledger-outage-counts` | Outages are not recorded for open ledgers, and a crashed writer's stays open for about 21 s | Record them there too |

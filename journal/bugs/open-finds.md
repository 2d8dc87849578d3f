# Finds that are still open

All were found by independent tests, run by models. None has had an attempt at a fix yet. Each script's report has the details.

| Script | Cause | Possible fix |
| --- | --- | --- |
| `answers-required-misses-preferences-file` | The `required` path looks only in extended profiles, while `solid` and `all` read more | Add `pim:preferencesFile` under those rules. That file is private, so `required` would then fail for every reader but its owner |
| `answers-upgrade-loses-unchanged-rows` | A restored row is matched by its hidden sort key too, whose spelling 0.3.0 corrects. Pins that only the old rule reaches lack `discoveredFrom` | Match an outdated log's keys by value |
| `faults-two-copy-log-blocks-resume` | Recovering a two-copy ledger waits 10 s for the hung bookie | Give such a log a third copy sooner, or shorten the timeout in a recovery |
| `storage-open-ledger-outage-counts` | Outages are not recorded for open ledgers, and a crashed writer's stays open for about 21 s | Record them there too |

# An upgrade failed queries whose rows and order were unchanged

**Found by** an independent test of the fixes, run by a model. Script: `answers-upgrade-loses-unchanged-rows`.

**Symptom.** An unfinished query with `ORDER BY MONTH(?born)` ended with `internal_error` when it was resumed after the upgrade. Pinned documents that only the earlier rule reaches lacked `discoveredFrom`.

**Cause.** A restored row was matched by the terms of its hidden sort keys, whose spelling 0.3.0 corrects. Such pins were added without a supplier.

**Fix.** For an [outdated log](outdated-logs.md), `ResultStream` matches hidden keys by value. A key with another value still fails the query. The supplier of a pin is the first
document whose logged triples mention it, or else the first seed.

**Cost.** One tree lookup per hidden key and row, only in queries that span an upgrade.

**Tests.** `OutdatedLogTest.matchesHiddenSortKeysByValue` and `namesSupplierOfPinnedDocumentsThatTheRuleNoLongerReaches`.

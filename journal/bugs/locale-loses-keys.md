# Under a Persian locale, a node ignored its journal of keys

**Found by** an independent test of the clients, run by a model: `clients-locale-loses-keys`.

**Symptom.** After a restart of all nodes, a repeated `Idempotency-Key` started a second query.

**Cause.** A segment's name had the default locale's digits, and the reader accepted only ASCII ones.

**Fix.** Names are written in the root locale, and the digits of any script are read. No other formatted number in the product is read back. The same test found that `LCASE`, `UCASE` and date casts followed the locale (`clients-locale-changes-rows`), which the engine's own functions have ended.

**Test.** `BindingStorageTest.journalReadsSegmentThatWasWrittenUnderAPersianLocale`.

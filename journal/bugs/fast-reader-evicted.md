# A fast reader was cut because of other readers

**Found by** independent tests of load and of the clients, run by models. Scripts: `load-fast-reader-evicted`, `clients-sparql-download-cut`.

**How it showed.** While others read slowly, or only requested pages, every read of a large result was closed.

**Cause.** Each connection was charged its query's whole size, `/sparql` four times over, and the largest charge lost, whatever
its reader's speed.

**Fix.** `ResponseBudget` counts a query once per event loop. Beyond the limit it closes readers below 1 MiB/s, and otherwise
refuses the next query with 503 before its first byte. `/sparql` waits up to 3 s for room, and charges its writer by the largest
row unless the format groups triples. Readers share the array of the final order, and a preview counts while it is being sent.

**Cost.** While fast readers fill the budget, other large results get 503. A stream whose query ends at such a moment is closed,
and its client resumes.

**Tests.** `ResponseBudgetTest`; `ResponseLimitTest` is unchanged.

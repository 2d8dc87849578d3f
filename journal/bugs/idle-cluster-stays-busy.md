# An idle cluster stayed `busy`

**Found by** a code review and an independent load test, both by models. Scripts: `review-admission-window-overflow`,
`load-idle-cluster-stays-busy`, `load-expansion-permit-starvation`.

**How it showed.** After 13 minutes with half of the memory in use, the window was NaN on every node, and restarted nodes adopted
it. Separately, five waiting queries of one user stalled every query with a large document, and those made the node refuse all
queries and takeovers.

**Causes.** The window grew while the pressure was 1, which it also is when memory causes the refusals. Nothing bounded it, and
peers' reports were not checked. An expansion permit stood for 150 MB until its query stopped, and waiting for one counted as a stall.

**Fix.** The window grows by the used burst, which reports now carry, and has an upper bound. A report with an invalid value counts
as not ready, and averages ignore such samples. A permit shrinks to the query's size plus 2 KiB per pending document once the large
document is processed. A user who holds one leaves room for another user's, and queries that wait for one are no stall.

**Cost.** The load report has one more field. On a heap of 2 GiB, one user runs four queries through a hub at once instead of five.

**Tests.** `AdmissionPolicyTest` (`keepsWindowWhileMemoryCausesRefusals`, `boundsWindowThatPeerReports`, `reportsValidLoadAfterEmptyInterval`),
`LoadReportTest`, `ExpansionPermitsTest`, `ResourceLimitTest.waitingQueriesKeepOnlyTheExpansionMemoryThatTheyNeed`.

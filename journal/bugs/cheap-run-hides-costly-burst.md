# One cheap run of a template switched off `busy` for its costly runs (partly fixed)

**Found by** an independent test of the core, run by a model. Script: `core-costly-burst-after-cheap-query`.

**How it showed.** Each node had run a join once for a user with little data. Of 801 costly runs, none got `busy`, and 798 had no answer after 90 s.

**Cause.** The limit on computing queries applied only to templates that were new or predicted to compute. The prediction changes when queries end, which the overload prevented.

**Fix.** While two queries per loop compute, a query is also refused if running ones of its template compute: one of its own user, or those of two users per loop.
In one run on eight cores, 74 of 800 were accepted, and took 0.7 s at the median against 0.3 s on the idle cluster.

**Cost.** The cheap runs of that template are refused for that time too.

**Test.** `AdmissionPolicyTest.refusesCheapTemplateWhileItsQueriesCompute`.

## Slow pods

**How it showed.** With `TRIGGER=slow-pod`, no query has run before, and the pods answer after 2.5 s. 277 queries were accepted before the first computed, and their median was 27.5 s.

**Cause.** A new template counted as cheap once a query had run for 2 s without computing, even if it had only waited for its first document.

**Fix.** The 2 s begin with a query's first document. Until the template has an estimate, a query that has waited 2 s for a pod makes room for another, so a hanging pod does not block the template.

**Runs,** one per row, on 16 cores that other work overloaded. The medians exclude the pods' delay. The script's verdict depends on its idle time, so the number accepted says more.

| Version | `TRIGGER` | Accepted | `busy` | Median | Idle | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| Before | `slow-pod` | 691 | 48 | 3.5 s | 3.9 s | Passed |
| Before | `slow-pod` | 275 | 515 | 27.5 s | 1.2 s | Failed |
| After | `slow-pod` | 36 | 764 | 4.8 s | 0.6 s | Passed |
| After | `cheap-query,slow-pod` | 769 | 71 | 3.7 s | 0.6 s | Passed |

The script does not check that answers are complete, and the short medians of the first and last row were not explained.

**Cost.** While no query of a new template has a document, a node starts one per core every 2 s, also if they would be cheap. The others get `busy` after 4 s.

**Tests.** `admitsOneQueryPerCoreEveryTwoSecondsWhileNoPodResponds` and `observesNewTemplateFromItsFirstDocument` in `AdmissionPolicyTest`. Without the fix, they admitted 692 instead of 10, and 232 instead of 6.

**Open.** A template that has looked cheap is still accepted without this limit while its queries wait, as in the last row, where 85 had not ended after 30 s. By reading, one looks cheap also if its first query ended by
a timeout, or had a fast first document and a slow second one. Ignoring elapsed time altogether would cover that last case, but was rejected without a run: it would also start cheap,
long queries at one per core every 2 s, and `CrashTimingTest` needs twelve such queries of 7 s at once on two cores.

## Too few cores

The default trigger, with three nodes, on a machine that other work loaded. Each cell is one run of 800 queries.

| Cores for all processes | 0.3.0: accepted | 0.4.0: accepted | Median |
| --- | --- | --- | --- |
| 12 | 144, 105 | 154, 140 | 0.6-0.8 s |
| 4 | 175 | 528, 441 | Over 30 s for both |

So the fix does not hold where three nodes share four cores, and 0.4.0 accepts more there. The cause was not traced.

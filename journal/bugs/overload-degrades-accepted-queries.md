# A burst of costly queries slowed the accepted ones instead of getting `busy`

**Found by** an independent test of load, run by a model. Scripts: `load-costly-join-burst`, `load-large-document-burst`.

**How it showed.** The accepted queries of a new, costly template took 6-20 times as long as on an idle cluster.

**Causes.** A computation was assumed to take 0.1 s until one had ended, and the bucket forgot any backlog beyond 0.8 s, so it admitted
several queries a second whatever they cost. Parsing counted as no computation.

**Fix.**

- A node starts one query of a new template per core, not two, until one has shown its size.
- A compute-bound query is refused while two per query loop compute, while two per loop of its template run at an assumed cost, or
  while several compute and bodies wait for a parser. Queries that wait for a pod do not count. From four per loop, new templates are refused too.
- The bucket keeps the expected computation of a query for as long as that runs.
- A query is compute-bound once its bodies, without the largest, exceed 8 MiB and 16 KiB per URL. Bytes decide and not parser time, which a
  cold JVM also spends on small documents.

**Runs,** on eight cores, of which other work took up to three. Each entry is one run: accepted queries, and their median against the idle one.

| Version | Joins, of 800 (bound: five times) | Large queries, of 48 (bound: four times) |
| --- | --- | --- |
| Before | 76: 14.3 s against 0.7 s | 21: 8.5 s against 1.4 s |
| Without the limit on queries of assumed cost, and the bucket's change | 45: 1.0 s against 1.0 s | 22: 11.0 s against 1.8 s |
| Fixed | 32: 1.3 s against 1.4 s. 19: 2.1 s against 0.5 s. 9: 6.3 s against 0.6 s, a failure | 11: 4.8 s against 1.5 s |

In the failed run each node ran only two joins at once, and those took 6 s. The first two joins take 1-7 s in the other runs too, probably because the JVM
still compiles and shares its cores. An earlier attempt on four cores, with four unobserved queries per loop, left 16 joins at 9.0 s and 13 large queries at 7.2 s.

**Cost.** Half to an eighth as many queries of such a burst are accepted. On two cores, the third query of a new template waits for the first two,
usually for at most 2 s.

**Tests.** `AdmissionPolicyTest`, from `admitsFewComputationsOfUnknownCost` to `refusesNewTemplateButNotKnownOneWhileManyQueriesCompute`, and
`QueryLifeCycleTest.reportsManyLargeBodiesAsComputeBound`.

At 9a765811, on eight cores of its own, `load-costly-join-burst` passed 2 of 2 runs, and `load-large-document-burst` 1 of 1.

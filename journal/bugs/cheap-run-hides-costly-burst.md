# One cheap run of a template switched off `busy` for its costly runs (open with slow pods)

**Found by** an independent test of the core, run by a model. Script: `core-costly-burst-after-cheap-query`.

**How it showed.** Each node had run a join once for a user with little data. Of 801 costly runs, none got `busy`, and 798 had no answer after 90 s.

**Cause.** The limit on computing queries applied only to templates that were new or predicted to compute. The prediction changes when queries end, which the overload prevented.

**Fix.** While two queries per loop compute, a query is also refused if running ones of its template compute: one of its own user, or those of two users per loop.
In one run on eight cores, 74 of 800 were accepted, and took 0.7 s at the median against 0.3 s on the idle cluster.

**Cost.** The cheap runs of that template are refused for that time too.

**Test.** `AdmissionPolicyTest.refusesCheapTemplateWhileItsQueriesCompute`.

**Open.** With `TRIGGER=slow-pod`, the pods answer after 2.5 s. A new template counts as cheap after 2 s, so 277 queries were accepted before the first computed, and
their median was 27.5 s, after the fix too. No fix was tried. A longer observation would only move the threshold, and would refuse more of every burst that reads slow pods.

# Unfinished queries were lost or falsely complete after an upgrade

**Found by** an independent test of the operator's tools, run by a model: `operator-upgrade-changed-rules`, `operator-upgrade-pod-credential`.

**Symptom.** Resumed on a later release, a query ended with `internal_error`, got 404, or was `complete` under neither release's rule.

**Cause.** A pin holds only the triples that its writer's rule needed, and the successor applied its own rule to them. Format 1 logged no owner for a query with only a `podCredential`.

**Fix.** The log format's version now also changes with the rules. A log with rows or pins of an earlier version is outdated:

- its pinned documents stay in the answer, reached or not;
- it ends `partial` with a hint, unless its rule is `none`;
- new rows wait for the end. If the logged rows or their ranks are not derived again, the query fails instead, because sent rows cannot be withdrawn.

A format 1 query without an owner is readable by its id, as it was.

**Not built.** Fetching each pinned document again could prove the new rule where its hash is unchanged. It needs equal triples and blank node labels from two releases' parsers, which the parser fixes of 0.3.0 rule out.

**Cost.** Queries that span an upgrade are partial, and stop streaming. 0.2.0 cannot read format 3.

**Again in 0.4.0.** Format 4 first counted the logs of 0.3.0 as current, because it only added tags. The rules then began to follow
[the next page](paged-container.md), a link that no pin of 0.3.0 holds, so such a query could end `complete` with the first page alone. Found by reading.
Every earlier version is outdated again. Test: `OutdatedLogTest.endsPartialBecausePinsMayLackLinks` with version 3.

**Tests.** `OutdatedLogTest`, `ReleasedDataTest`.

# Checking the upgrade to 0.4.0

**Problem.** Programs that follow the manual of 0.3.0 must keep working, and stored data must open whole. The current tests follow the current manual, so they show neither.

| Check | Result |
| --- | --- |
| `ReleasedDataTest`: one node's directories of f72c94a, 0.2.0 and 0.3.0 | Passes. It runs in CI |
| Three nodes and coordinators of 0.3.0 stop, and 0.4.0 starts on their directories | An ended query's 200,000 rows are identical on another node, and its idempotency key returns the same query |
| 0.3.0's `ExamplesTest`, with its queries and Java examples, on 0.4.0 | All 9 tests pass |
| 0.3.0's command, Java client and TypeScript client against a cluster of 0.4.0 | Queries, resumes, pages, manifests, the status and the policy work |
| 0.3.0's command lines for those calls, and its `curl` calls, on 0.4.0 | They work. A number in quotes is refused, as the changelog says |
| The names of all options, and those of a running node's metrics | None was removed |
| `javap` of the API and the embedded engine | Three records have more components, and `submitQuery` has another return type. The changelog had omitted `QueryStatus`. The constructors of `FetchConfig` with an `OriginSet` and of `IssuedToken`, which no page documents, changed too |
| Reading the log format's version against the changed rules | [A wrong label](bugs/outdated-logs.md) for a query that spans the upgrade; fixed |

The runs on real processes used 45edbbf7. Not run: 0.3.0's `@ltq/solid` and feed app, its sign-in against Community Solid Server, the installation with systemd, and an upgrade with its certificates.

**Stale jars.** The jars' names contain the version, and `cli/target/lib/*` is the class path. A checkout that had built 0.3.0 would have kept both sets, in no defined order. The build now deletes those of other versions.

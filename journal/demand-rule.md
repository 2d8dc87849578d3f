# The demand rule

## Problem
88% of a reference homepage's requests are for likes and comments, and 95% of those belong to posts that the query discards
([background-requests.md](background-requests.md)). The `query` rule walks an automaton and sees no join or filter. A rule that does must stay
auditable without engine code, and must lose no row.

## Design
Guards compile to standard SPARQL link queries. A second instance of the incremental evaluator runs their union, and its rows
release the URLs that the `query` automaton has found. [Top-k](demand-top-k.md) adds a threshold as one more filter.

- **Why not gate inside the query's own joins?** The n-way join stores no partial solutions, previews freeze it under a checkpoint, and an
  auditor could not repeat what it did. This was not built.
- **Conjunctions.** `ScopeAnalysis` gives each pattern the positive conditions that all solutions using it satisfy, one set per combination of
  UNION branches. Positive conditions that hold over fewer documents hold over more. So a row that wrongly survives a negation, because a
  document was held back, still fails the condition for which it was held back.
- **No deadlock.** A guard uses patterns on earlier terms of its chain and, in a nested operand, all outer conditions, whose own guards do not
  use the nested ones. A multi-step path or a pattern under `GRAPH ?link` needs later documents, and is left out.
- **Every chain gets guards**, also the backward ones of a cyclic query, and those that another covers are dropped. The reference query has eight.
- **Listings** need `GRAPH ?g { link OPTIONAL { value } }`, which would wait for the end. The link queries therefore run only between whole
  documents, where `DocumentOptionalNode` can decide at once.
- **Takeover** pins no guard's documents. A pinned document is restored whenever the walk reaches it, and is speculative if its guard now fails.

## Results
Simulated clock, no pod limit, 100 queries per world. Rows were equal in all of these runs. Values are means, `query` / `demand`.

| World and query | URLs | First result, ms | End, ms |
| --- | --- | --- | --- |
| `healthy`, ordered | 10,476 / 1,265 | 511 / 511 | 4,097 / 3,229 |
| `healthy`, top 20 (83 speculative) | 9,140 / 1,047 | 525 / 525 | 3,896 / 3,022 |
| With failing pods, ordered | 8,708 / 1,061 | 496 / 496 | 5,449 / 4,440 |
| `few-reactions`, ordered | 881 / 774 | 511 / 511 | 3,085 / 2,974 |
| `dated-containers`, new since | 5,002 / 273 | 696 / 696 | 3,727 / 2,454 |
| `dated-containers`, newest 20 (6 speculative) | 5,294 / 285 | 480 / 585 | 3,813 / 2,418 |

In the last row the first of 20 posts loses against the first of thousands. Through the hub, the same budget yields 18,381 rows instead of 2,022.

## Cost
`InterleavedHomepagesBenchmark` on a busy shared machine, so these figures only guide. They are the executor's CPU time with evicted caches.

| Step | Per homepage |
| --- | --- |
| `query` | 35-37 ms |
| `demand`, link queries evaluated as published | 33-36 ms |
| The conditions before a link as a DISTINCT subquery, so that a discarded like fails one probe | 29-32 ms |
| Equal patterns share a table | 26-34 ms |

Compiling takes about 4 ms instead of 2. The guess that the executor would get much cheaper was wrong: its cost is the posts, each in a slice with cold
caches, and not the likes. The gain is in the requests. Where there is little to prune, guards are a loss for the executor: 31 ms instead of
12-14 ms in `few-reactions`, in a later and slower series of runs. [demand-guard-cost.md](demand-guard-cost.md) continues from here.

The hub first failed with `memory_limit_exceeded`: 47,000 posts bring some 600,000 links that stay held.

| Step | Peak; the limit is 256 MiB |
| --- | --- |
| A held link as a document outside the table | 309 MiB |
| No supports, no outer DISTINCT, and no EXISTS in the link queries | 288 MiB |
| A held link as one small object under the hash of its URL | 232 MiB; at most 238 over eight more queries |

## What random queries found
`DemandPropertyTest` compares the rules on webs that meet the documented conditions. Longer runs, of some 19,000 queries, found two faults.

- A pattern that only a chain from another scope reaches first had guards of the chain alone. But in `OPTIONAL { ?b :p ?c OPTIONAL { ?c :q ?a } }` the
  inner `?a` is free, and matches in documents that `query` reads for unrelated patterns. Such a query now has no guards.
- That would have disabled guards for the common subquery `SELECT ?post (COUNT(*) AS ?n) { ... } GROUP BY ?post`. Conditions on grouping keys keep or drop
  whole groups, so they now enter it.
- `query` compares variables by name, so it stops where a subquery reuses the name of an earlier variable, although the renamed chain went on.

About one random query in 250 fails the verifier under `query` too. Of 19 examined, 12 point to ARQ's optimizer: its reference evaluator
has the engine's number of rows. Six have MINUS or a sliced subquery inside EXISTS, and one an inverted sequence; ARQ's two evaluators both differ from the engine there.

A later run of about 2,600 queries had eight such failures, with the same pattern: in four the reference evaluator has the engine's rows, and three have MINUS or a sliced subquery
inside EXISTS. The eighth has `?a ^(:p/:r*) ?b`; written as `?b :p ?mid . ?mid :r* ?a`, the reference evaluator has the engine's rows too.

### MINUS and LIMIT inside EXISTS
Of seeds 0 to 2,999 of `RandomFeedQueries`, with and without inverse steps, the queries with EXISTS were run under `query`. The verifier rejected 13. Each was reduced to at most five triples,
and compared with a throwaway evaluator of the algebra that joins the outer row into every leaf. That had the engine's rows in all 13, before and after reduction.
In five, ARQ's reference evaluator has them too. The other eight:

| Seeds | Inside EXISTS | Verdict |
| --- | --- | --- |
| 1017 (inverse), 1468 | An outer variable in the right operand of MINUS | ARQ leaves it unbound, against section 18.6 of SPARQL 1.1 |
| 363, 1320, 1754, 1794 | A subquery with LIMIT that projects an outer variable | ARQ slices before it binds the variable, against section 18.6 |
| 1741, 2885 | The operands of MINUS share only outer variables | Section 18.6 replaces them, so MINUS removes nothing: a reported defect (w3c/sparql-query#75). The engine keeps them shared, as the design for SPARQL 1.2 does |

The engine is unchanged, and `SemanticsTest` pins the three cases. It differs in two ways from that design, deep injection (w3c/sparql-query#302 and #325; the draft's own text was not checked).
A MINUS whose operands mention no common variable removes nothing, as in 1.1. A variable that a subquery does not project stays local, although section 18.6 replaces it too
(w3c/sparql-query#76); the unreduced queries of seeds 363 and 1794 also depend on that.

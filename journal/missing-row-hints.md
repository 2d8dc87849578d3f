# Complete answers that lack expected rows

## Problem
Three natural queries ended `complete` with fewer rows than their author expects, under `query` and `demand` alike.

| Query | Cause | What the command said |
| --- | --- | --- |
| `<c/> ldp:contains ?d GRAPH ?d { ?s a ?t }`, and a member redirects | The graph has the target's URL | Nothing |
| `GRAPH <member> { ?s a ?t }` beside another seed | The IRI is no default seed | That no triple matched `?s a ?t` |
| `<c/> ldp:contains ?d BIND(?d AS ?g) GRAPH ?g { ?s a ?t }` | No chain reaches `?g` | To try `--rule solid` |

`unmatchedPatterns` cannot explain the first and the last: the pattern does match, in another graph.

## Options
| Option | Consequence |
| --- | --- |
| Also name a graph by each URL that redirects to it | `GRAPH ?g { ... }` yields each statement once per alias, and counts change |
| Make IRIs after `GRAPH` seeds, and pass chains through `BIND` | Auditors who recompute the published rules reject the manifest. A computed IRI needs query evaluation inside the rule |
| **Keep the rules, and explain at the end** | The user has to rewrite the query |

The hints are part of the `end` event, because only the engine knows both the chains and the outcomes, and every client needs them.
They can be superfluous: the redirect that one names need not be a value of the `GRAPH` variable.

## Left as defined
`DESCRIBE ?friend` fetches no friend, since no chain goes on from it.

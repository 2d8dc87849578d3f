# Leads from an independent test of the fixes, run by a model

The finds were last run at 45b5a604. The runs below were at ffc49d3a or d32b9b29, so they do not cover 303ac5a2 (regular expressions, `within`, hubs).

## Runs

| Test | Counts | Result |
| --- | --- | --- |
| Functions, casts and operators on 59 terms and their pairs, against 6a36ad67 | 68 expressions, about 85 further queries | The sampled differences are intended corrections, or listed below |
| RDF/XML, line formats, Notation3, JSON-LD, charsets, gzip headers and redirects, against 6a36ad67 | about 150 documents | Two finds |
| Random forward queries with cycles, subqueries, negation and top-k, under `query` and `demand`, against Oxigraph over the whole web | 894 queries, 532 with rows, 250 pruned | 3 differ, equally under both rules. By reading, Oxigraph deviates (duplicates of `a\|b`, `MINUS` in `NOT EXISTS`) |
| Unfinished queries across an upgrade | 100 from 6a36ad67, 50 from f72c94a | One find. No changed row; each ended query's row count equals Oxigraph's over its manifest (`DESCRIBE` not compared) |
| Evaluation over 300,000 triples, against 6a36ad67 | 20 queries | One find |

## Regressions that the contract or the journal accepts, and that deserve a decision

- **`required` fails every query of a user whose profile has `foaf:isPrimaryTopicOf` an HTML page** (`not_rdf`), a common FOAF idiom. 6a36ad67 answered `complete` under `query` and `solid`. The example feed
  uses `required`. A `denied` extended profile, or one outside `within`, should do the same (read only). **Fixed**, except that a denied one stays an error: [the decision](../bugs/required-preferences-file.md). [Undone](../bugs/required-profile-not-rdf.md), since the contract demands the error.
- `REPLACE` is unbound for patterns that match the empty string, such as `^(.*)$`, `\s*` and `[^/]*$`, as XPath says. They had values, and no hint names the cause. `xsd:integer` of a `gYear` is unbound too. **Kept:** the specification demands both, and the changelog has the steps.
- `FILTER EXISTS { SELECT * { ... FILTER(sameTerm(?outer, ?b)) } }` no longer sees `?outer`, and loses its rows. **Kept:** by the contract, a variable that a subquery does not project is not the outer one. The changelog has the step.
- An `application/activity+json` document with only an inline context now needs www.w3.org, and fails where that is blocked. **Kept:** Activity Streams demands that context, and without it the triples would be wrong. The changelog has the step.
- UTF-8 RDF/XML with a server's default `charset=ISO-8859-1` is now garbled in a `complete` answer (RFC 7303). **Kept,** with a step in the changelog.
- RDF/XML with `rdf:ID="123"`, `rdf:nodeID="1"` or a repeated `rdf:ID`, N-Triples with a relative IRI, and gzip with a trailing newline now fail. **The gzip body is [fixed](../bugs/gzip-trailing-padding.md).** The others are invalid by their grammars, and the changelog says so.

## Minor

- Turtle in ISO-2022-JP is valid UTF-8, so its `charset` is ignored, and it fails. 6a36ad67 read it. **Kept:** Turtle prescribes UTF-8. The changelog has the step.
- A gzip header whose extra field has no subfields fails. 6a36ad67 read it. **Kept:** RFC 1952 prescribes subfields.
- An RDF/XML attribute with a prefix such as `xmlx:` is dropped; that follows the grammar.
- Dense cyclic queries reach the limit of 4,096 states earlier: 9 mutually linked variables instead of 11. **Kept:** the corrected rule needs these states. The changelog says so.
- `LCASE` costs four operations a character: 40 calls on a post of 400,000 characters failed at d32b9b29, and pass with the limit of 303ac5a2.

## Read only

- Java client: each `progress` event starts a renewal, without the interval of 1 s, on the reader's thread. A session or server that fails slowly would let the stream fall behind without a bound.
- Without a pod pattern, one 503 with `Retry-After` and no storage link now pauses all undiscovered pods of its origin, for all users, for up to 10 minutes instead of 5 s.
- `ltq cluster start` no longer passes `LTQ_TLS_CERTIFICATE`, `LTQ_TLS_KEY`, `LTQ_BIND` or `LTQ_LOG_COPIES` to its nodes, and has no such options. Nothing says so. **The changelog now does.**
- `MeteredText` charges each access by the pattern's longest character class, also outside that class.

## Not tested

The command's options and the Java client were only read. HTTP/2, TLS, international hosts, faults under load and a second crash after an upgrade were not run.

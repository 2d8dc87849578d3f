# Parsers gave wrong triples, or read invalid documents

An independent test of documents, run by a model, found these.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `documents-charset-garbles-text` | The `charset` was applied to valid UTF-8, and ignored for XML | `DeclaredCharset`: valid UTF-8 wins in the syntaxes that prescribe it, and RFC 7303 decides for XML | `DocumentParserTest.decodesDeclaredCharset`, `RdfXmlParserTest` |
| `documents-iris-changed-by-parsers` | Every syntax removed dot segments from absolute IRIs | N-Triples, N-Quads and JSON-LD keep them | `TurtleRelativesTest` |
| `documents-activity-streams-and-n3-not-read` | The context was implied only without any `@context`. Notation3 was parsed as Turtle | It is implied unless it is named. `Notation3Parser` adds paths, inverse properties, `=` and `has` | `DocumentParserTest.impliesActivityStreamsContext`, `TurtleRelativesTest` |
| `documents-syntax-errors-accepted` | One grammar served all relatives of Turtle, and JSON-LD lacked checks | `NQuadsParser`; checks of datatypes, `@direction`, `@index`, `@nest` and unused scoped contexts | `TurtleRelativesTest`, `JsonLdTest.namesTheCauseOfAnError` |

**Costs:** Turtle that is labelled as N-Triples now fails. N-Triples lose the Turtle parser's shortcut for dropped predicates.

**Left as they are:** JSON-LD keeps an IRI with two `#`, as Turtle does. It allows redefining a protected `@type`, which changes no triple, and does not fetch an unused remote scoped context to check it.

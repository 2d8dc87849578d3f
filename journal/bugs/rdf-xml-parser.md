# RDF/XML: valid documents failed, and invalid terms corrupted results

- **Found by** independent tests of documents and of the clients, run by models. Scripts: `documents-rdfxml-valid-document-rejected`, `documents-rdfxml-limits-on-jdk25`,
  `documents-rdfxml-term-corrupts-response`, and one case each of `documents-iris-changed-by-parsers`, `documents-syntax-errors-accepted` and `clients-graph-formats-invalid`.
- **Symptoms:** a legal duration or IRI failed its document, as did 3,000 entity references on JDK 25. A language tag such as `en-` reached the result, which no client could then parse.
- **Cause:** Jena's parser computes the values of literals and applies scheme rules to IRIs, checks neither language tags nor datatypes, and uses the JDK's default XML limits.
- **Options:** a custom `ParserProfile` reaches the literals, but the IRI rules and the XML limits can be changed only for the whole JVM, which an embedding application shares.
  Reading the parser also showed wrong triples: it drops the property attributes after `rdf:type`, continues `rdf:li` numbers after `rdf:parseType="Resource"`, and skips external entities silently.
- **Fix:** `RdfXmlParser` implements the grammar on the JDK's SAX parser, with Turtle's rules for terms and with explicit limits. It replaces the second pass that measured memory, and the
  replacement of Jena's global datatype registry.
- **Check:** in a one-time run over the RDF/XML, N-Triples and N-Quads files of RDF4J's copy of the W3C tests (`rdf4j-rio-testsuite` 3.7.7), all 343 were accepted or rejected as their names say,
  and each RDF/XML graph equalled its expected one, where the copy has that.
- **Cost:** a document with a repeated `rdf:ID`, or an `rdf:nodeID` that is no XML name, now fails.
- **Test:** `RdfXmlParserTest`.

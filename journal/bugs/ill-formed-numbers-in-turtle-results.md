# One ill-formed number made a Turtle result unparsable

- **Found by** an independent test of the clients, run by a model. Script: `clients-graph-formats-invalid`.
- **Symptom:** `"-"^^xsd:integer` was written as `-`, and `"e1"^^xsd:double` as `e1`. CSV wrote a blank node without `_:`, so it read as a literal.
- **Cause:** Jena's formatter abbreviates numbers that lack digits. Only the TSV writer worked around that.
- **Fix:** `TurtleTermFormatter` serves Turtle, TriG and TSV. CSV gets blank nodes as `_:` and their label. The invalid language tags came from [the RDF/XML parser](rdf-xml-parser.md).
- **Cost:** none measured.
- **Tests:** `ResultWriterTest.preservesNumberInTurtleAndTsv` and `marksBlankNodeInCsv`.

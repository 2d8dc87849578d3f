# `rdf:nil` made an answer over a collection partial

- **Found by** an independent test, run by a model.
- **Symptom:** `<urn:items>/rdf:rest*/rdf:first` had all its rows, but was `partial`, because the RDF vocabulary's document could not be fetched.
- **Cause:** `rdf:nil` is an http IRI and an inner node of the path. In `?node rdf:rest rdf:nil` it was also a default seed.
- **Fix:** `DocumentScope` gives it no document, under every rule. The verifier does the same.
- **Test:** `ReachabilityRulesTest.treatsNilAsNeitherLinkNorSeed`.

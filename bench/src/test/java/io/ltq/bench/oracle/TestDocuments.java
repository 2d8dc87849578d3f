package io.ltq.bench.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryFactory;

/** Builds documents and queries whose relative IRIs resolve against {@link #BASE}. */
final class TestDocuments {
    static final String BASE = "http://pod.test/";
    private static final String PREFIX = """
            PREFIX : <http://pod.test/vocabulary#>
            PREFIX foaf: <http://xmlns.com/foaf/0.1/>
            PREFIX pim: <http://www.w3.org/ns/pim/space#>
            PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
            PREFIX solid: <http://www.w3.org/ns/solid/terms#>
            """;

    private TestDocuments() {}

    static DocumentGraphs parseDocuments(Map<String, String> turtleByName) {
        DocumentGraphs documents = new DocumentGraphs(url -> null);
        turtleByName.forEach((name, turtle) -> documents.addDocument(
                BASE + name, "text/turtle; charset=UTF-8", (PREFIX + turtle).getBytes(UTF_8), null));
        return documents;
    }

    static Query parseQuery(String sparql) {
        return QueryFactory.create("BASE <" + BASE + "> " + PREFIX + sparql);
    }
}

package io.ltq.bench.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ltq.api.Json;
import io.ltq.api.Manifest;
import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.ltq.bench.oracle.QueryParameters;
import io.ltq.simulator.content.Digests;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Audits manifests over a small web. An entry is written as its name, with {@code ?} if it is speculative and {@code !}
 * if it failed, and {@code %} if it is not RDF.
 */
class AnswerVerifierTest {
    private static final String BASE = "http://pod.test/";
    private static final String PROLOGUE = "BASE <" + BASE + "> PREFIX : <" + BASE + "> ";
    private static final Map<String, String> WEB = Map.of(
            "me", """
                  <me> :post <p1>, <p2>, <old>; :blockList <blocked>;
                      <http://www.w3.org/2000/01/rdf-schema#seeAlso> <more> .
                  <p1> :date 1 . <p2> :date 2 . <old> :date 3 .""",
            "more", "<me> <http://xmlns.com/foaf/0.1/isPrimaryTopicOf> <homepage> .",
            "p1", "<p1> :text 'one'; :city 'Graz' .",
            "p2", "<p2> :text 'two'; :city 'Linz' .",
            "p3", "<old> :text 'three'; :city 'Graz' .",
            "blocked", "");
    private static final String POSTS = "<me> :post ?post . ?post :date ?date; :text ?text";

    private final ObjectNode manifest = Json.MAPPER.createObjectNode();

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            me more p2 old p3; complete; two three;
            me more p2 old p3!; partial; two;
            me more p2 old p3 p1?; complete; two three; outside the least fixpoint
            me more p2 old p3 p1; complete; two three; p1 is neither demanded nor speculative
            me more p2? old p3; complete; two three; p2 is demanded but speculative
            me more old p3; complete; three; p2 is reachable but not listed
            me more p2 old; complete; two; p3 is reachable but not listed
            me p2 old p3; complete; two three; more is reachable but not listed
            me more p2 old p3 blocked?; complete; two three; blocked is listed but not reachable
            """)
    void auditsLinkQueryWithFilter(String entries, String status, String texts, String expectedDetail) {
        setLinkQuery("SELECT ?link { <me> :post ?link . ?link :date ?date FILTER(?date > 1) }");

        assertViolation(
                verifyAnswer("SELECT ?text { " + POSTS + " FILTER(?date > 1) }", entries, status, texts),
                expectedDetail);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            me more old p3; complete; three;
            me more old p3 p2? p1?!; complete; three;
            me more old p3 p1?!; partial; three; status is PARTIAL
            me more old p3! p2; partial; two;
            me more old p3! p1; partial; one; p2 is reachable but not listed
            """)
    void auditsLinkQueryWithThreshold(String entries, String status, String texts, String expectedDetail) {
        setLinkQuery("SELECT ?link { OPTIONAL { SELECT (?date AS ?threshold) { " + POSTS
                + " } ORDER BY DESC(?date) LIMIT 1 } <me> :post ?link . ?link :date ?date"
                + " FILTER(!BOUND(?threshold) || ?date >= ?threshold) }");

        assertViolation(
                verifyAnswer("SELECT ?text { " + POSTS + " } ORDER BY DESC(?date) LIMIT 1", entries, status, texts),
                expectedDetail);
    }

    @Test
    void rejectsDocumentThatOnlyItsOwnTriplesDemand() {
        setLinkQuery("SELECT ?link { <me> :post ?link . ?link :city 'Linz' }");

        assertViolation(
                verifyAnswer("SELECT ?text { " + POSTS + " }", "me more p2", "complete", "two"),
                "p2 is outside the least fixpoint");
    }

    @ParameterizedTest
    @CsvSource({"SELECT ?post { <me> :post ?post }", "SELECT ?link { LET (?link := <me>) }", "ASK {}"})
    void rejectsLinkQueryOutsideTheContract(String linkQuery) {
        setLinkQuery(linkQuery);

        assertViolation(
                verifyAnswer("SELECT ?text { " + POSTS + " }", "me more", "complete", ""), "cannot be evaluated");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            me blocked; complete;
            me; complete; blocked is reachable but not listed
            me blocked!; partial; lacks the required
            """)
    void addsRequiredDocumentsToAnyRule(String entries, String status, String expectedDetail) {
        manifest.put("required", ":blockList").putObject("reachability").put("rule", "none");

        assertViolation(verifyAnswer("SELECT ?text { " + POSTS + " }", entries, status, ""), expectedDetail);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT ?text { ?me :post ?post . ?post :text ?text; :city ?city } | two |
            SELECT ?text { ?me :post ?post . ?post :text ?text; :city ?city } | one two three | expected 1 rows
            SELECT ?text { { SELECT ?post { ?me :post ?post } } ?post :text ?text FILTER EXISTS { ?post :city ?city } } | two |
            SELECT ?text { ?me :post ?post . ?post :text ?text; :city ?c FILTER(BOUND(?me) && ?c = ?city) } ORDER BY ?city | two |
            SELECT (?city AS ?text) { ?me :post ?post . ?post :city ?city } GROUP BY ?city | Linz |
            """)
    void substitutesParametersEverywhere(String query, String texts, String expectedDetail) {
        manifest.putObject("reachability").put("rule", "query");
        manifest.set(
                "parameters",
                Json.MAPPER.valueToTree(
                        Map.of("me", RdfTerm.ofIri(BASE + "me"), "city", RdfTerm.ofLiteral("Linz", null, null))));

        assertViolation(verifyAnswer(query, "me more p1 p2 old p3", "complete", texts), expectedDetail);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            query; :blockList; me more blocked;
            query; :blockList; me more% blocked; lacks the required
            query; :blockList; me more blocked%; lacks the required
            query; <http://www.w3.org/2000/01/rdf-schema#seeAlso>; me more%; lacks the required
            solid; :blockList; me more% blocked; lacks the required
            solid; :blockList; me more blocked homepage%;
            """)
    void rejectsAnswerIfRequiredDocumentOrItsExtendedProfileIsNotRdf(
            String rule, String required, String entries, String expectedDetail) {
        manifest.put("required", required).putObject("reachability").put("rule", rule);

        assertViolation(verifyAnswer("SELECT ?text { <me> :text ?text }", entries, "complete", ""), expectedDetail);
    }

    private void setLinkQuery(String sparql) {
        manifest.putObject("reachability")
                .put("rule", "demand")
                .putArray("linkQueries")
                .add(PROLOGUE + sparql);
    }

    private List<Violation> verifyAnswer(String query, String entryNames, String status, String texts) {
        List<QueryEvent> events = new ArrayList<>();
        Stream.of(texts.split(" "))
                .filter(text -> !text.isEmpty())
                .forEach(text -> events.add(new QueryEvent.Row(
                        events.size(), events.size(), Map.of("text", RdfTerm.ofLiteral(text, null, null)))));
        ObjectNode end = Json.MAPPER.createObjectNode().put("type", "end").put("status", status);
        end.put("rowCount", events.size()).putObject("reasons");
        for (String name : entryNames.split(" ", -1)) {
            ObjectNode entry = createEntry(name);
            manifest.withArray("/documents").add(entry);
            incrementCount(end.withObject("/counts"), entry.get("outcome").asText());
            if (entry.has("reason")) {
                incrementCount(end.withObject("/reasons"), entry.get("reason").asText());
            }
        }
        manifest.put("id", "q1").put("status", status).put("rowCount", events.size());
        manifest.put("query", PROLOGUE + query).putArray("seeds").add(BASE + "me");
        events.add(Json.MAPPER.convertValue(end, QueryEvent.class));
        Manifest parsed = Json.MAPPER.convertValue(manifest, Manifest.class);
        return AnswerVerifier.verifyAnswer(
                QueryParameters.parseQuery(parsed.query(), parsed.parameters()),
                parsed,
                events,
                entry -> Stream.of(new DocumentSource.Body(
                        "text/turtle", getBody(entry.url().substring(BASE.length())))),
                /* mayHaveBeenTakenOver= */ false);
    }

    private static ObjectNode createEntry(String annotatedName) {
        String name = annotatedName.replaceAll("[?!%]", "");
        ObjectNode entry = Json.MAPPER.createObjectNode().put("url", BASE + name);
        if (annotatedName.contains("?")) {
            entry.put("speculative", true);
        }
        if (annotatedName.contains("!")) {
            return entry.put("outcome", "failed").put("reason", "timeout").put("detail", "no response in 3 s");
        }
        if (annotatedName.contains("%")) {
            return entry.put("outcome", "not_rdf").put("contentType", "text/html");
        }
        if (name.equals("old")) {
            return entry.put("outcome", "redirected").put("location", BASE + "p3");
        }
        return entry.put("outcome", "read")
                .put("access", "anonymous")
                .put("fetchedAt", "2027-01-01T00:00:00Z")
                .put("sha256", HexFormat.of().formatHex(Digests.computeSha256(getBody(name))));
    }

    private static byte[] getBody(String name) {
        return (PROLOGUE + WEB.get(name)).getBytes(UTF_8);
    }

    private static void incrementCount(ObjectNode counts, String name) {
        counts.put(name, counts.path(name).asInt() + 1);
    }

    private static void assertViolation(List<Violation> violations, String expectedDetail) {
        if (expectedDetail == null) {
            assertThat(violations).isEmpty();
        } else {
            assertThat(violations).anyMatch(violation -> violation.detail().contains(expectedDetail));
        }
    }
}

package io.ltq.engine.reachability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.engine.execution.PreparedQuery;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReachabilityRulesTest {
    private static final String PREFIXES = """
            PREFIX pim: <http://www.w3.org/ns/pim/space#>
            PREFIX solid: <http://www.w3.org/ns/solid/terms#>
            PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
            PREFIX foaf: <http://xmlns.com/foaf/0.1/>
            PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#>
            """;

    private final Simulation simulation = new Simulation();
    private final SimulatedWeb web = simulation.getWeb();

    @ParameterizedTest
    @EnumSource(names = {"QUERY", "DEMAND", "MATCH", "SOLID"})
    void treatsNilAsNeitherLinkNorSeed(Reachability.Rule rule) {
        web.putTurtle("a", "<a> :items (1 2) .");

        for (String patterns : List.of(
                "<a> :items/rdf:rest*/rdf:first ?item",
                "<a> :items/rdf:rest* ?node . ?node rdf:first ?item OPTIONAL { ?node rdf:rest rdf:nil }")) {
            QueryHandle query = simulation.runQuery(Simulation.createRequest(PREFIXES + "SELECT * { " + patterns + " }")
                    .setReachability(Reachability.ofRule(rule)));

            assertThat(query.getRowCount()).isEqualTo(2);
            assertThat(Simulation.summarizeManifest(query)).containsOnlyKeys("a");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            <a> :p ?x                                     ; a
            <a> :p ?x . ?x a <Class>                      ; a b
            <a> :p ?x . ?x :q ?x                          ; a b
            <a> :p ?x . ?x :q ?y . ?y :r ?x               ; a b c
            <a> :p ?x . ?x :q ?y . ?x :r ?y               ; a b
            <a> :p ?x . ?x :q ?y . ?x ^:r ?y              ; a b c
            <a> :p ?x . ?x :q ?y . ?y :r/:s ?x            ; a b c d
            VALUES ?me { <a> } ?me :p ?x . ?x :q ?me      ; a b
            <a> :p ?x { SELECT (1 AS ?n) { ?x :q ?y } }   ; a
            <a> :p ?x . ?x :q ?y { SELECT ?y { ?y :r ?x . ?x :s [] } }                       ; a b c d
            <a> :p ?x . ?x :q ?y { SELECT * { ?y :s [] FILTER EXISTS { ?y :r ?x . ?x :s [] } } } ; a b c d
            { SELECT (1 AS ?m) { <a> :p ?x } } { SELECT (1 AS ?n) { ?x :q ?y } }             ; a
            { <a> :p ?x } UNION { <a> :p ?x }             ; a
            <a> :p/:q ?x                                  ; a b
            <a> :p [ :q [ :r ?x ] ]                       ; a b c
            <a> ?predicate ?x . ?x :name ?n               ; a b other
            ?x :likes <a> . ?x :name ?n                   ; a fan
            <a> :p ?x { SELECT ?x { ?x :q ?y } }          ; a b
            <a> :p ?x BIND(EXISTS { ?x :q ?y } AS ?found) ; a b
            <a> :p ?x . ?y :p ?z . ?z :q ?w               ; a
            VALUES ?me { <a> } ?me :p ?x . ?x :q ?y       ; a b
            """)
    void queryRuleFetchesOnlyTermsFromWhichChainGoesOn(String patterns, String expectedPaths) {
        web.putTurtle("a", "<a> :p <b> ; :unused <other> . <fan> :likes <a> .");
        web.putTurtle("b", "<b> :q <c> ; :p <stranger> .");
        web.putTurtle("c", "<c> :r <d> .");
        assertThat(Simulation.summarizeManifest(simulation.runQuery("SELECT * { " + patterns + " }"))
                        .keySet())
                .containsExactlyInAnyOrder(expectedPaths.split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            <a> :p ?x                 ; 0
            <a> :p ?x . ?x :name ?n   ; 1
            <a> :p [ :q [ :r ?x ] ]   ; 2
            <a> :p+ ?x                ; 4
            <a> :p/:p/:p/:p/:p/:p ?x  ; 4
            """)
    void computesLinkDepthUpToMaximum(String patterns, int expectedDepth) {
        QueryRequest request =
                Simulation.createRequest("SELECT * { " + patterns + " }").build();

        assertThat(simulation.getEngine().prepareQuery(request).computeLinkDepth(4))
                .isEqualTo(expectedDepth);
    }

    @Test
    void walksDocumentAgainInLaterStateWithoutSecondRequest() {
        web.putTurtle("a", "<a> :p <b> ; :r <c> .");
        web.putTurtle("b", "<b> :q <a> .");
        simulation.runQuery(
                Simulation.createRequest("SELECT * { <a> :r ?x }").setReachability(Reachability.ofPath(":p/:q/:r")));
        assertThat(web.getRequestedPaths()).containsExactly("a", "b", "c");
    }

    @Test
    void stepUsesSupplyingAndOwnDocumentButNoThird() {
        web.putTurtle("a", "<a> :p <b>, <third> . <b> :q <from-supplier> .");
        web.putTurtle("b", "<b> :q <from-own> .");
        web.putTurtle("third", "<b> :q <from-third> .");
        simulation.runQuery(
                Simulation.createRequest("SELECT * { <a> :p ?x }").setReachability(Reachability.ofPath(":p/:q")));
        assertThat(web.getRequestedPaths()).containsExactlyInAnyOrder("a", "b", "third", "from-supplier", "from-own");
    }

    @Test
    void solidRuleFollowsStorageOfSeedContainersAndTypeIndexes() {
        web.putTurtle("card", PREFIXES + """
                <card#me> pim:storage <root/> ; solid:publicTypeIndex <index> ; :unused <other> ;
                    <http://www.w3.org/2000/01/rdf-schema#seeAlso> <extra> .
                <card#friend> pim:storage <foreign/> .""");
        web.putTurtle("root/", "<root/> ldp:contains <root/note> .");
        web.putTurtle("root/note", "<root/note> :topic <topic> .");
        web.putTurtle("index", PREFIXES + "[] solid:instance <posts> ; solid:instanceContainer <photos/> .");
        assertThat(listReachedPaths(Simulation.createRequest("SELECT * { ?note :topic ?topic }")
                        .setSeeds(List.of(SimulatedWeb.ORIGIN + "card#me"))
                        .setReachability(Reachability.ofRule(Reachability.Rule.SOLID))))
                .containsExactlyInAnyOrder("card", "root/", "index", "extra", "root/note", "topic", "posts", "photos/");
    }

    @ParameterizedTest
    @ValueSource(strings = {"GRAPH ?d { ?s a ?t }", "OPTIONAL { GRAPH ?d { ?s a ?t } }"})
    void queryRuleFetchesGraphVariable(String pattern) {
        web.putTurtle("photos/", "<photos/> ldp:contains <photos/1>, <photos/2> .");
        web.putTurtle("photos/1", "<photos/1#it> a :Image .");
        web.putTurtle("photos/2", "<photos/2#it> a :Video .");

        QueryHandle query = simulation.runQuery("SELECT ?t { <photos/> ldp:contains ?d . " + pattern + " }");

        assertThat(Simulation.listRows(query))
                .map(row -> row.bindings().get("t").value())
                .containsExactlyInAnyOrder("urn:ex:Image", "urn:ex:Video");
    }

    @Test
    void queryRuleReadsExtendedProfiles() {
        web.putTurtle(
                "a",
                PREFIXES
                        + "<a#me> :knows <b#me>, <c#me>, <a#twin> ; rdfs:seeAlso <a2> . <a#twin> rdfs:seeAlso <twin> .");
        web.putTurtle("a2", "<a#me> :knows <d#me>, <d#you>, <moved#me> .");
        web.putTurtle("twin", "<a#twin> :name 'Twin' .");
        web.putTurtle("b", "<b#me> :name 'B' .");
        web.putTurtle("c", PREFIXES + "<c#me> foaf:isPrimaryTopicOf <c2> . <c#other> rdfs:seeAlso <unrelated> .");
        web.putTurtle("c2", PREFIXES + "<c#me> :name 'C' ; rdfs:seeAlso <second-hop> .");
        web.putTurtle("d", PREFIXES + "<d#me> rdfs:seeAlso <d2> . <d#you> rdfs:seeAlso <d3> .");
        web.putTurtle("d2", "<d#me> :name 'D' .");
        web.putTurtle("d3", "<d#you> :name 'You' .");
        web.putResponse("moved", SimulatedWeb.createRedirect("e"));
        web.putTurtle("e", PREFIXES + "<moved#me> rdfs:seeAlso <e2> .");
        web.putTurtle("e2", "<moved#me> :name 'E' .");

        QueryHandle query = simulation.runQuery("SELECT ?name { <a#me> :knows ?friend . ?friend :name ?name }");

        assertThat(Simulation.listRows(query))
                .map(row -> row.bindings().get("name").value())
                .containsExactlyInAnyOrder("Twin", "B", "C", "D", "You", "E");
        assertThat(web.getRequestedPaths()).doesNotContain("unrelated", "second-hop");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "?note a <Note>",
                "?note a ?class",
                "?note solid:forClass <Image>",
                "?note ?p ?class",
                "?note a/:p? ?class"
            })
    void solidRuleFollowsPreferencesAndProfilesButNoClass(String pattern) {
        web.putTurtle("card", PREFIXES + """
                <card#me> pim:preferencesFile <preferences> ; foaf:isPrimaryTopicOf <profile> .
                <note> a <Note> ; solid:forClass <Image> .""");

        assertThat(listReachedPaths(Simulation.createRequest(PREFIXES + "SELECT * { " + pattern + " }")
                        .setSeeds(List.of(SimulatedWeb.ORIGIN + "card#me"))
                        .setReachability(Reachability.ofRule(Reachability.Rule.SOLID))))
                .containsExactlyInAnyOrder("card", "preferences", "profile", "note");
    }

    @Test
    void describesQueryRuleInVariablesAndPrefixesOfQuery() {
        PreparedQuery query = prepareQuery(Simulation.createRequest(
                "SELECT * { <a> :follows ?friend . ?friend :post ?post . ?post :image ?image }"));

        assertThat(query.describePlan()).startsWith("""
                Reachability: query
                  ?friend from <https://pods.test/a> :follows ?friend
                  ?post from ?friend :post ?post
                Operators:""");
    }

    @Test
    void defaultSeedsAreHttpIrisExceptClasses() {
        PreparedQuery query = prepareQuery(
                Simulation.createRequest(
                        PREFIXES
                                + "SELECT * { <a#me> <predicate> <b> ; a <Class> ; solid:forClass <Image> ; :p <urn:x>, 'text' } VALUES ?v { <c> }"));
        assertThat(query.getSeeds())
                .containsExactly(SimulatedWeb.ORIGIN + "a#me", SimulatedWeb.ORIGIN + "b", SimulatedWeb.ORIGIN + "c");
        assertThat(query.getReachability().rule()).isEqualTo(Reachability.Rule.QUERY);
    }

    @Test
    void defaultRuleIsMatchWhereNoSeedOccursInQuery() {
        QueryRequest.Builder request =
                Simulation.createRequest("SELECT * { ?s :p ?o }").setSeeds(List.of(SimulatedWeb.ORIGIN));
        assertThat(prepareQuery(request).getReachability()).isEqualTo(Reachability.ofRule(Reachability.Rule.MATCH));
        List<String> within = List.of(SimulatedWeb.ORIGIN);
        assertThat(prepareQuery(request.setReachability(new Reachability(null, null, within)))
                        .getReachability())
                .isEqualTo(new Reachability(Reachability.Rule.MATCH, null, within));
    }

    @Test
    void rejectsMissingAndNonHttpSeeds() {
        QueryRequest.Builder request = Simulation.createRequest("SELECT * { ?s a <Class> }");
        assertRejected(request, ErrorCode.INVALID_QUERY, "no seed");
        assertRejected(request.setSeeds(List.of("urn:ex:a")), ErrorCode.INVALID_REQUEST, "urn:ex:a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ":p/", ":p :q", "unknown:p", ":p{2}", "?variable", "'", "<\\u12>"})
    void rejectsMalformedPath(String path) {
        assertRejected(
                Simulation.createRequest("ASK { <a> :p ?o }").setReachability(Reachability.ofPath(path)),
                ErrorCode.INVALID_REQUEST,
                "reachability.path");
    }

    @Test
    void rejectsDeeplyNestedPath() {
        String path = "(".repeat(5_000) + ":p" + ")".repeat(5_000);
        assertRejected(
                Simulation.createRequest("ASK { <a> :p ?o }").setReachability(Reachability.ofPath(path)),
                ErrorCode.REQUEST_TOO_LARGE,
                "parentheses");
    }

    @Test
    void rejectsQueryWithExponentiallyManyChains() {
        StringBuilder clique = new StringBuilder("ASK { <a> :p ?v0 . ");
        for (int source = 0; source < 12; source++) {
            for (int target = 0; target < source; target++) {
                clique.append("?v" + source + " :p ?v" + target + " . ");
            }
        }
        assertRejected(Simulation.createRequest(clique + "}"), ErrorCode.REQUEST_TOO_LARGE, "states");
    }

    private Set<String> listReachedPaths(QueryRequest.Builder request) {
        QueryHandle query = simulation.startQuery(request, simulation.createLog());
        simulation.awaitResult(query.getStopFuture());
        return Simulation.summarizeManifest(query).keySet();
    }

    private PreparedQuery prepareQuery(QueryRequest.Builder request) {
        return simulation.getEngine().prepareQuery(request.build());
    }

    private void assertRejected(QueryRequest.Builder request, ErrorCode expectedCode, String expectedText) {
        assertThatThrownBy(() -> prepareQuery(request))
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        LtqException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
    }
}

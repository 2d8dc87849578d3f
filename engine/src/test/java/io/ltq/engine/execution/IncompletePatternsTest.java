package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.FetchResult;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncompletePatternsTest {
    private static final String FEED = """
            SELECT * { <me> :follows/:member ?f . ?f :name ?author ; :post ?post .
                       OPTIONAL { ?post :like ?like . ?like :name ?liker } }""";

    private final Simulation simulation = new Simulation();
    private final SimulatedWeb web = simulation.getWeb();

    IncompletePatternsTest() {
        web.putTurtle("me", "<me> :follows <list> .");
        web.putTurtle("list", "<list> :member <ann>, <bob> .");
        web.putTurtle("ann", "<ann> :name 'Ann' ; :post <post> .");
        web.putTurtle("bob", "<bob> <http://www.w3.org/2000/01/rdf-schema#seeAlso> <extended> .");
        web.putTurtle("post", "<post> :like <like1>, <like2>, <old> .");
        web.putResponse("old", SimulatedWeb.createRedirect("new"));
    }

    /** The counts are those of the five patterns, in the order of the query. */
    @ParameterizedTest
    @CsvSource({
        "unreached,       0 0 0 0 0",
        "like1 like2,     0 0 0 0 2",
        "new,             0 0 0 0 1",
        "post,            0 0 0 1 1",
        "bob like1,       0 1 1 1 2",
        "extended,        0 1 1 1 1",
        "list,            1 1 1 1 1",
        "me,              1 1 1 1 1"
    })
    void countsDocumentsInOrBelowWhichPatternLies(String failedPaths, String expectedCounts) {
        failDocuments(failedPaths.split(" "));
        List<String> patterns = List.of(
                ":follows/:member ?f", "?f :name ?author", "?f :post ?post", "?post :like ?like", "?like :name ?liker");

        List<String> losses = listLosses(Simulation.createRequest(FEED));

        assertThat(losses).noneMatch(loss -> loss.startsWith("0"));
        assertThat(patterns.stream()
                        .map(pattern -> losses.stream()
                                .filter(loss -> loss.endsWith(pattern))
                                .findFirst()
                                .orElse("0")
                                .substring(0, 1))
                        .collect(Collectors.joining(" ")))
                .isEqualTo(expectedCounts);
    }

    @Test
    void countsDocumentOnceForPatternsOfAllItsChains() {
        web.putTurtle("me", "<me> :follows <ann> ; :blocks <ann> ; :mutes <bob> .");
        failDocuments("ann");

        assertThat(listLosses(Simulation.createRequest(
                        "SELECT * { <me> :follows ?f ; :blocks ?b ; :mutes ?m . ?f :p ?x . ?b :q ?y . ?m :r ?z }")))
                .containsExactly("1 ?f :p ?x", "1 ?b :q ?y");
    }

    @Test
    void countsExtendedProfileForTheStateOfItsOwnSubject() {
        web.putTurtle("me", "<me> :follows <ann#first> ; :blocks <ann#second> .");
        web.putTurtle("ann", "<ann#second> <http://www.w3.org/2000/01/rdf-schema#seeAlso> <extended> .");
        failDocuments("extended");

        assertThat(listLosses(Simulation.createRequest(
                        "SELECT * { <me> :follows ?f ; :blocks ?b . ?f :p ?x . ?x :r ?z . ?b :q ?y }")))
                .containsExactly("1 ?b :q ?y");
    }

    @Test
    void namesLocalVariableOfSubqueryAsWritten() {
        failDocuments("list");

        assertThat(listLosses(
                        Simulation.createRequest("SELECT * { <me> :follows ?l { SELECT ?l { ?l :member ?f } } }")))
                .containsExactly("1 ?l :member ?f");
    }

    @Test
    void countsSkippedDocuments() {
        assertThat(listLosses(Simulation.createRequest(FEED).setMaxDocuments(6)))
                .containsExactly("3 ?like :name ?liker");
    }

    @Test
    void attributesGraphToThePatternsInIt() {
        failDocuments("list");

        assertThat(listLosses(Simulation.createRequest("SELECT * { <me> :follows ?d GRAPH ?d { ?s :member ?o } }")))
                .containsExactly("1 ?s :member ?o");
    }

    @ParameterizedTest
    @CsvSource({"MATCH,", "PATH, :follows"})
    void countsEveryPatternUnderRuleWithoutChains(Reachability.Rule rule, String path) {
        failDocuments("list");

        assertThat(listLosses(Simulation.createRequest("SELECT * { ?s :follows ?l . ?l :member ?f }")
                        .setSeeds(List.of(SimulatedWeb.ORIGIN + "me"))
                        .setReachability(new Reachability(rule, path, null))))
                .containsExactly("1 ?s :follows ?l", "1 ?l :member ?f");
    }

    private void failDocuments(String... paths) {
        Stream.of(paths).forEach(path -> web.putResponse(path, new FetchResult.Missed(Reason.TIMEOUT, 0)));
    }

    private List<String> listLosses(QueryRequest.Builder request) {
        return Simulation.getEnd(simulation.runQuery(request)).incompletePatterns().stream()
                .map(loss -> loss.documentCount() + " " + loss.pattern())
                .toList();
    }
}

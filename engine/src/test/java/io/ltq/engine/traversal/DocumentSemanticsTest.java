package io.ltq.engine.traversal;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.rdf.IndexedDocument;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.FetchResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What counts as a document's data, and how each kind of response appears in the manifest. */
class DocumentSemanticsTest {
    private static final String NAMES_QUERY = "SELECT ?name { <a> :p ?x . ?x :name ?name }";

    private final Simulation simulation = new Simulation();
    private final SimulatedWeb web = simulation.getWeb();

    @Test
    void tripleInTwoDocumentsGivesOneRow() {
        web.putTurtle("a", "<a> :p <b> . <b> :name 'B' .");
        web.putTurtle("b", "<a> :p <b> . <b> :name 'B' .");
        assertThat(simulation.runQuery(NAMES_QUERY).getRowCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, IndexedDocument.MIN_BODY_BYTES})
    void blankNodeJoinsOnlyWithinItsDocument(int paddingBytes) {
        String body = "_:b0 :left 1 . _:b0 :right 2 ." + " ".repeat(paddingBytes);
        web.putTurtle("a", body);
        web.putTurtle("b", body);
        QueryRequest.Builder request = Simulation.createRequest("SELECT * { ?x :left ?l ; :right ?r }")
                .setSeeds(List.of(SimulatedWeb.ORIGIN + "a", SimulatedWeb.ORIGIN + "b"));
        List<QueryEvent.Row> rows = Simulation.listRows(simulation.runQuery(request));
        assertThat(rows).extracting(row -> row.bindings().get("x")).hasSize(2).doesNotHaveDuplicates();
        assertThat(Simulation.listRows(simulation.runQuery(request)))
                .as("with cached indexes")
                .isEqualTo(rows);
    }

    @Test
    void readsCommonRedirectTargetOnce() {
        StringBuilder links = new StringBuilder();
        StringBuilder names = new StringBuilder();
        for (int index = 0; index < 50; index++) {
            links.append("<a> :p <alias" + index + "> . ");
            names.append("<alias" + index + "> :name " + index + " . ");
        }
        web.putTurtle("a", links);
        web.putTurtle("target", names);
        web.setGenerator(path -> SimulatedWeb.createRedirect("target"));
        web.setDelayMillis(path -> path.endsWith("7") ? 100 : 10);
        assertThat(simulation.runQuery(NAMES_QUERY).getRowCount()).isEqualTo(50);
        assertThat(web.getRequestedPaths()).containsOnlyOnce("target");
    }

    @Test
    void narrowQueryDoesNotChangeLaterBroadQuery() {
        web.putTurtle("a", "<a> :name 'A' ; :age 3 ; :p <b> ." + " ".repeat(IndexedDocument.MIN_BODY_BYTES));
        assertThat(simulation.runQuery("SELECT * { <a> :name ?name }").getRowCount())
                .isEqualTo(1);
        assertThat(simulation.runQuery("SELECT * { <a> ?p ?o }").getRowCount()).isEqualTo(3);
    }

    @Test
    void nestedClosureOverCycleWithAbsentDocumentEnds() {
        web.putTurtle("a", "<a> :p <b> .");
        web.putTurtle("b", "<b> :p <a>, <missing> . <c> :q <b> .");
        web.putTurtle("c", "<c> :r <d>, <a> .");
        web.putTurtle("d", "<d> :p <a> .");
        QueryHandle query = simulation.runQuery("SELECT * { <a> (:p*/^:q/:r)* ?x }");
        assertThat(query.getRowCount()).isEqualTo(2);
        assertThat(Simulation.summarizeManifest(query)).hasSize(5).containsEntry("missing", "absent");
        assertThat(Simulation.getEnd(query).status()).isEqualTo(Completeness.COMPLETE);
    }

    @Test
    void seedThatAnswers500IsPartialAndExplained() {
        web.putResponse("a", new FetchResult.Missed(Reason.HTTP_ERROR, 500));
        QueryHandle query = simulation.runQuery(NAMES_QUERY);
        QueryEvent.End end = Simulation.getEnd(query);
        assertThat(end.status()).isEqualTo(Completeness.PARTIAL);
        assertThat(end.reasons()).isEqualTo(Map.of(Reason.HTTP_ERROR, 1));
        assertThat(end.unreadSeeds()).containsExactly(SimulatedWeb.ORIGIN + "a");
        assertThat(end.unmatchedPatterns()).hasSize(2);
        assertThat(query.iterateManifest().next().httpStatus()).isEqualTo(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, IndexedDocument.MIN_BODY_BYTES})
    void malformedDocumentContributesNoTripleOrLink(int paddingBytes) {
        web.putTurtle("a", "<a> :p <b> . <b> :name 'B' ." + " ".repeat(paddingBytes) + "<b> :name");
        QueryHandle query = simulation.runQuery(NAMES_QUERY);
        assertThat(Simulation.summarizeManifest(query)).isEqualTo(Map.of("a", "parse_error"));
        assertThat(query.getRowCount()).isZero();
    }

    @Test
    void redirectLoopFails() {
        web.putResponse("a", SimulatedWeb.createRedirect("b"));
        web.putResponse("b", SimulatedWeb.createRedirect("a"));
        assertThat(Simulation.summarizeManifest(simulation.runQuery(NAMES_QUERY)))
                .isEqualTo(Map.of("a", "redirected", "b", "too_many_redirects"));
    }

    @Test
    void endlessRedirectChainFailsAfterTenRedirects() {
        web.setGenerator(path -> SimulatedWeb.createRedirect(path + "a"));
        assertThat(Simulation.summarizeManifest(simulation.runQuery(NAMES_QUERY)))
                .hasSize(11)
                .containsEntry("a".repeat(11), "too_many_redirects");
    }

    /** The chain from r0 has 11 redirects, and the one from r8, to which "late" links, has 3. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2_000})
    void followsShortRedirectChainThatLongerOneJoins(int linkDelayMillis) {
        for (int index = 0; index < 11; index++) {
            web.putResponse("r" + index, SimulatedWeb.createRedirect("r" + (index + 1)));
        }
        web.putTurtle("r11", "<r8> :name 'End' .");
        web.putTurtle("me", "<me> :next <r0>, <late> .");
        web.putTurtle("late", "<late> :next <r8> .");
        web.setDelayMillis(path -> path.equals("late") ? linkDelayMillis : 10);

        QueryHandle query = simulation.runQuery("SELECT ?name { <me> :next+ ?x . ?x :name ?name }");

        assertThat(query.getRowCount()).isOne();
        assertThat(Simulation.getEnd(query).reasons()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "https://pods.test/alice/,      https://pods.test/alice/%2e%2e/bob/card, false",
        "https://pods.test/alice/,      https://pods.test/alice/x/.%2E/%2e./bob, false",
        "https://pods.test,             https://pods.test@other.test/card,       false",
        "https://pods.test/alice/,      https://pods.test/bob/%2e%2e/alice/card, true",
        "https://pods.test/alice/,      HTTPS://Pods.Test:443/%61lice/card,      true",
        "https://PODS.test/j%c3%bcrgen, https://pods.test/j\u00FCrgen/card,       true",
        "https://pods.test/alice/.,     https://pods.test/alice/card,            false",
        "https://,                      https://pods.test/card,                  true"
    })
    void appliesWithinToNormalizedUrl(String prefix, String link, boolean isFollowed) {
        web.putTurtle("me", "<me> :next <" + link + "> .");

        QueryHandle query = simulation.runQuery(Simulation.createRequest("SELECT * { <me> :next ?x . ?x :name ?name }")
                .setReachability(new Reachability(Reachability.Rule.QUERY, null, List.of(prefix))));

        assertThat(Simulation.summarizeManifest(query)).hasSize(isFollowed ? 2 : 1);
    }
}

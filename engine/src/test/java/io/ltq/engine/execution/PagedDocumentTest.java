package io.ltq.engine.execution;

import static io.ltq.engine.simulation.SimulatedWeb.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.ErrorCode;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.IndexedDocument;
import io.ltq.engine.simulation.RandomScenario;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.FetchResult;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Documents whose responses link to a next page. */
class PagedDocumentTest {
    private static final String MEMBERS = "select ?v { <c> ldp:contains ?m . ?m :value ?v }";
    private static final int SEED_COUNT = Integer.getInteger("ltq.seedCount", 600);

    private final Simulation simulation = new Simulation();
    private final SimulatedWeb web = simulation.getWeb();

    @BeforeEach
    void createWeb() {
        putPage("c", "<c> ldp:contains <m1> .", "c?2");
        putPage("c?2", "#".repeat(IndexedDocument.MIN_BODY_BYTES) + "\n<c> ldp:contains <m2> .", "c?empty");
        putPage("c?empty", "", "c?3");
        web.putTurtle("c?3", "<c> ldp:contains <m3> .");
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :value " + path.substring(1) + " ."));
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void readsMembersOfEveryPage(Reachability.Rule rule) {
        QueryHandle query = simulation.runQuery(Simulation.createRequest(MEMBERS)
                .setReachability(new Reachability(
                        rule, rule == Reachability.Rule.PATH ? "ldp:contains" : null, List.of(ORIGIN))));
        assertThat(query.getRowCount()).isEqualTo(3);
        assertThat(Simulation.summarizeManifest(query))
                .containsOnlyKeys("c", "c?2", "c?empty", "c?3", "m1", "m2", "m3");
        assertThat(Simulation.getEnd(query).status()).isEqualTo(Completeness.COMPLETE);
    }

    @Test
    void readsOnlySeedsUnderRuleNone() {
        QueryHandle query = simulation.runQuery(
                Simulation.createRequest(MEMBERS).setReachability(Reachability.ofRule(Reachability.Rule.NONE)));
        assertThat(Simulation.summarizeManifest(query)).containsOnlyKeys("c");
    }

    @Test
    void endsEndlessPagesAsPartial() {
        web.setGenerator(path -> SimulatedWeb.addNextPage(SimulatedWeb.createTurtle(""), path + "0"));
        QueryHandle query =
                simulation.runQuery(Simulation.createRequest(MEMBERS).setMaxDocuments(50));
        assertThat(Simulation.getEnd(query).reasons()).containsOnlyKeys(Reason.MAX_DOCUMENTS);
    }

    @Test
    void waitsForLastPageBeforeEndingTopK() {
        web.setDelayMillis(path -> path.equals("c?3") ? 2_000 : 10);
        putPage("c", "<c> ldp:contains <m1> . <m1> :value 1 .", "c?3");
        web.putTurtle("c?3", "<c> ldp:contains <m3> . <m3> :value 3 .");
        QueryHandle query = simulation.runQuery(Simulation.createRequest(MEMBERS + " order by desc(?v) limit 1")
                .setReachability(Reachability.ofRule(Reachability.Rule.DEMAND)));
        assertThat(query.getRow(0).bindings().get("v").value()).isEqualTo("3");
    }

    @Test
    void failsIfLaterPageOfRequiredDocumentIsDenied() {
        web.putResponse("c?3", new FetchResult.Denied(403));
        QueryHandle query = simulation.startQuery(
                Simulation.createRequest(MEMBERS).setRequired(":blockList"), simulation.createLog());
        simulation.awaitResult(query.getStopFuture());
        assertThat(query.getTerminalEvent())
                .hasFieldOrPropertyWithValue("code", ErrorCode.REQUIRED_DOCUMENT_UNAVAILABLE);
    }

    @Test
    void reusesPagesUnlessFirstIsChanged() {
        QueryHandle first =
                simulation.runQuery(Simulation.createRequest(MEMBERS).setRetainDocuments(true));
        web.putTurtle("c?3", "<c> ldp:contains <m3>, <m4> .");
        QueryRequest.Builder request = Simulation.createRequest(MEMBERS).setReuseSeconds(10);
        assertThat(refreshQuery(first, request).getRowCount()).isEqualTo(3);

        request.setSeeds(List.of(ORIGIN + "c?3", ORIGIN + "c")).setChanged(List.of(ORIGIN + "c"));
        assertThat(refreshQuery(first, request).getRowCount()).isEqualTo(4);
    }

    /** The verifier checks each answer and its set of URLs. */
    @Test
    void keepsPromisesOnRandomPagesThroughTakeovers() {
        int takeoverCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try {
                takeoverCount += runRandomQuery(seed) ? 1 : 0;
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + " failed", e);
            }
        }
        assertThat(takeoverCount).isGreaterThan(SEED_COUNT / 5);
    }

    /** Returns whether the query was taken over. */
    private static boolean runRandomQuery(int seed) {
        RandomScenario scenario = RandomScenario.withPages(seed);
        Simulation randomSimulation = scenario.getSimulation();
        SimulatedLog log = randomSimulation.createLog();
        log.setCrash(1 + seed % 3, true);
        QueryHandle query = randomSimulation.startQuery(scenario.getRequest(), log);
        randomSimulation.awaitResult(query.getStopFuture());
        List<QueryEvent.Row> publishedRows = Simulation.listRows(query);
        boolean isTakenOver = query.isAbandoned();
        QueryHandle ended =
                randomSimulation.finishQuery(isTakenOver ? randomSimulation.resumeQuery(log.createSuccessor()) : query);
        assertThat(Simulation.listRows(ended).subList(0, publishedRows.size())).isEqualTo(publishedRows);
        return isTakenOver;
    }

    private QueryHandle refreshQuery(QueryHandle previous, QueryRequest.Builder request) {
        return simulation.finishQuery(
                simulation.startRefresh(request, previous, Caller.ANONYMOUS, simulation.createLog()));
    }

    private void putPage(String path, String turtle, String nextPath) {
        web.putResponse(path, SimulatedWeb.addNextPage(SimulatedWeb.createTurtle(turtle), nextPath));
    }
}

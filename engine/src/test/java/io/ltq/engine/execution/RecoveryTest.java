package io.ltq.engine.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.api.Completeness;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.engine.rdf.IndexedDocument;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.FetchResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private static final String NAMES_QUERY = "SELECT * { <me> :follows ?f . ?f :name ?name }";

    private final Simulation simulation = new Simulation();
    private final SimulatedWeb web = simulation.getWeb();
    private final QueryEngine engine = simulation.getEngine();

    RecoveryTest() {
        web.putTurtle("me", "<me> :follows <fast>, <slow> .");
        web.putTurtle("fast", "<fast> :name 'Fast' .");
        web.putTurtle("slow", "<slow> :name 'Slow' .");
        web.setDelayMillis(path -> path.equals("slow") ? 9_500 : 10);
    }

    @Test
    void cancelsInterruptedQueryAfterRepeatingItsLongEvaluation() {
        web.putTurtle(
                "fast",
                IntStream.range(0, 2_500)
                        .mapToObj(index -> "<p" + index + "> :time " + index + " .")
                        .collect(joining()));
        SimulatedLog log = interruptQuery(
                Simulation.createRequest("SELECT ?a { ?a :time ?x . ?b :time ?y FILTER(?y - ?x = 2499) }")
                        .setSeeds(List.of(SimulatedWeb.ORIGIN + "me"))
                        .setReachability(Reachability.ofPath(":follows")));

        QueryHandle query = simulation.awaitResult(engine.cancelInterruptedQuery(log.getRecords(), log));
        simulation.awaitResult(query.getStopFuture());

        assertThat(query.getTerminalEvent()).isInstanceOf(QueryEvent.End.class);
    }

    @Test
    void restoresQueryMoreSlowlyThanItsTimeout() {
        web.putTurtle(
                "fast",
                IntStream.range(0, 2_500)
                        .mapToObj(index -> "<p" + index + "> :time " + index + " .")
                        .collect(joining()));
        SimulatedLog log = interruptQuery(
                Simulation.createRequest("SELECT ?a { ?a :time ?x . ?b :time ?y FILTER(?y - ?x = 2499) }")
                        .setSeeds(List.of(SimulatedWeb.ORIGIN + "me"))
                        .setReachability(Reachability.ofPath(":follows"))
                        .setTimeoutMs(2_000));
        web.setDelayMillis(path -> 10);
        CompletableFuture<QueryHandle> resume = engine.resumeQuery(log.getRecords(), Caller.ANONYMOUS, log);

        simulation.getScheduler().runUntil(() -> {
            boolean isPastTimeout = engine.getStatistics().getCpuNanos() > 3_000_000_000L;
            // The first reading starts a slice, so the second is charged to the restoration.
            simulation.getScheduler().schedulePause(1, isPastTimeout ? 0 : 1_000);
            return isPastTimeout;
        });
        QueryHandle query = simulation.awaitResult(resume);
        simulation.awaitResult(query.getStopFuture());

        assertThat(query.getTerminalEvent()).isInstanceOf(QueryEvent.End.class);
    }

    @Test
    void requestsOnlyUnpinnedDocumentsWithNewTimeoutAndSameNow() {
        SimulatedLog log = interruptQuery(
                Simulation.createRequest("SELECT (NOW() AS ?now) { <me> :follows ?f . ?f :name ?name }"));
        QueryHandle query = simulation.resumeQuery(log);
        simulation.awaitResult(query.getStopFuture());
        assertThat(web.getRequestedPaths()).containsExactly("slow");
        assertThat(Simulation.getEnd(query).status()).isEqualTo(Completeness.COMPLETE);
        assertThat(query.getRow(1).bindings()).isEqualTo(query.getRow(0).bindings());
    }

    @Test
    void pinsDerivationOfStateRatherThanFirstDiscovery() {
        web.putTurtle("me", "<me> :short <list>, <slow> ; :long <alias> .");
        web.putResponse("alias", SimulatedWeb.createRedirect("middle"));
        web.putTurtle("middle", "<alias> :next <list> .");
        web.putTurtle("list", "<list> :item <fast> .");
        SimulatedLog log = interruptQuery(Simulation.createRequest("SELECT * { ?f :name ?name }")
                .setSeeds(List.of(SimulatedWeb.ORIGIN + "me"))
                .setReachability(Reachability.ofPath(":short|:long/:next/:item")));
        List.of("me", "alias", "middle", "list", "fast")
                .forEach(path -> web.putResponse(path, new FetchResult.Absent(404)));
        assertThat(simulation.finishQuery(simulation.resumeQuery(log)).getRowCount())
                .isEqualTo(2);
        assertThat(web.getRequestedPaths()).containsExactly("slow");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, IndexedDocument.MIN_BODY_BYTES})
    void pinnedDocumentKeepsLinksAndBlankNodesForLaterStates(int paddingBytes) {
        web.putTurtle(
                "fast", "<fast> :name _:b0 . _:b0 :text 1 . <fast#late> :name <late> ." + " ".repeat(paddingBytes));
        web.putTurtle("slow", "<slow> :name _:b0 ; :follows <fast#late> . _:b0 :text 2 .");
        web.putTurtle("late", "<late> :text 3 .");
        SimulatedLog log = interruptQuery(
                Simulation.createRequest("SELECT * { <me> :follows+ ?f . ?f :name ?name . ?name :text ?text }"));
        assertThat(simulation.finishQuery(simulation.resumeQuery(log)).getRowCount())
                .isEqualTo(3);
    }

    @Test
    void cancelsInterruptedQueryWithoutRequest() {
        SimulatedLog log = interruptQuery(Simulation.createRequest(NAMES_QUERY));
        QueryHandle query = simulation.awaitResult(engine.cancelInterruptedQuery(log.getRecords(), log));
        assertThat(Simulation.summarizeManifest(simulation.finishQuery(query)))
                .isEqualTo(Map.of("me", "read", "fast", "read", "slow", "cancelled"));
        assertThat(web.getRequestedPaths()).isEmpty();
    }

    @Test
    void abandonsQueryWhoseLogFailsWhileNoAppendIsPending() {
        SimulatedLog log = simulation.createLog();
        QueryHandle query = simulation.startQuery(Simulation.createRequest(NAMES_QUERY), log);
        simulation.getScheduler().advanceMillis(1_000);

        log.reportFailure();
        simulation.getScheduler().advanceMillis(1);

        assertThat(query.isAbandoned()).isTrue();
        assertThat(log.isClosed()).isTrue();
    }

    @Test
    void refusesResumeByAnotherUser() {
        SimulatedLog log = interruptQuery(Simulation.createRequest(NAMES_QUERY));
        assertThatThrownBy(() ->
                        simulation.awaitResult(engine.resumeQuery(log.getRecords(), new Caller("other", null), log)))
                .cause()
                .isInstanceOfSatisfying(
                        LtqException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.QUERY_NOT_FOUND));
        assertThat(log.isClosed()).isTrue();
    }

    @Test
    void logsThatCredentialIsRequiredButNotItsValue() {
        PodCredential credential = new PodCredential.Bearer("test-token-value");
        PreparedQuery prepared = engine.prepareQuery(Simulation.createRequest(NAMES_QUERY)
                .setPodCredential(credential)
                .build());
        SimulatedLog log = simulation.createLog();
        simulation.finishQuery(
                simulation.awaitResult(engine.startQuery(prepared, "query-1", new Caller("user", credential), log)));
        assertThat(log.getRecords()).noneMatch(record -> new String(record, UTF_8).contains("test-token-value"));
        assertThat(QueryEngine.readQuery(log.getRecords()).requiresPodCredential())
                .isTrue();
    }

    /** Abandons a query after one second, when it has one row, and returns the log for its successor. */
    private SimulatedLog interruptQuery(QueryRequest.Builder request) {
        SimulatedLog log = simulation.createLog();
        QueryHandle query = simulation.startQuery(request, log);
        simulation.getScheduler().advanceMillis(1_000);
        query.abandonQuery();
        simulation.awaitResult(query.getStopFuture());
        assertThat(List.of(query, QueryEngine.readQuery(log.getRecords())))
                .allMatch(handle -> handle.isAbandoned() && handle.getRowCount() == 1);
        web.getRequestedPaths().clear();
        return log.createSuccessor();
    }
}

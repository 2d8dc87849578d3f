package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.api.Completeness;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.traversal.LinkPriority;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class TakeoverMemoryTest {
    private static final long MIB = 1 << 20;
    private static final String COUNT_QUERY = "SELECT (COUNT(?text) AS ?count) { ?post :text ?text }";

    private final Simulation simulation = createSimulation(32 * MIB, 64 * MIB);

    @Test
    void abandonsResumedQueryThatOverfillsNodeAndTakesItOverLater() {
        List<SimulatedLog> logs = Stream.generate(() -> interruptQuery(simulation, createRequest(COUNT_QUERY, 24)))
                .limit(2)
                .toList();
        List<QueryHandle> resumed = logs.stream().map(simulation::resumeQuery).toList();
        simulation.getScheduler().advanceMillis(1_000);

        QueryHandle submitted = simulation.startQuery(createRequest(COUNT_QUERY, 24), simulation.createLog());
        simulation.getScheduler().advanceMillis(1_000);

        assertThat(resumed).filteredOn(QueryHandle::isAbandoned).hasSize(1);
        SimulatedLog log = logs.get(resumed.get(0).isAbandoned() ? 0 : 1).createSuccessor();
        assertUnavailable(() -> requireRoomForTakeover(log));
        assertComplete(simulation, submitted);
        requireRoomForTakeover(log);
        assertComplete(simulation, simulation.resumeQuery(log));
    }

    @Test
    void resumedQueryFitsLimitThatItsFirstExecutionFits() {
        QueryRequest.Builder request = createRequest(
                "SELECT ?a ?b { { <numbers> :n ?a, ?b } UNION { ?post :text ?text FILTER(?text = '') } }", 24);
        QueryHandle measured = simulation.startQuery(request, simulation.createLog());
        simulation.getScheduler().advanceMillis(1_000);
        Simulation limited = createSimulation(measured.getRetainedBytes() + MIB, 1024 * MIB);

        assertComplete(limited, limited.resumeQuery(interruptQuery(limited, request)));
    }

    @Test
    void readsOneLargeLogAtOnceBesideSmallOnes() {
        LogReadBudget.Reservation first = simulation.getEngine().openLogReservation();
        first.addRecordBytes(100 * MIB);

        assertUnavailable(() -> reserveRecordBytes(5 * MIB));
        reserveRecordBytes(MIB);
        first.close();
        reserveRecordBytes(100 * MIB);
    }

    @Test
    void readsLargeLogOnlyInMemoryThatRunningQueriesLeave() {
        QueryHandle query = simulation.startQuery(createRequest(COUNT_QUERY, 24), simulation.createLog());
        simulation.getScheduler().advanceMillis(1_000);

        assertUnavailable(() -> reserveRecordBytes(30 * MIB));
        assertComplete(simulation, query);
        reserveRecordBytes(30 * MIB);
    }

    @Test
    void chargesDecodedSizeOfLogWithSharedPrefixes() {
        SimulatedLog log = interruptQuery(
                simulation, createRequest("SELECT ?post { ?post :text ?text FILTER(STRENDS(?text, '-0')) }", 12));
        assertThat(log.getByteCount()).isLessThan(1 << 20);
        simulation.getEngine().openLogReservation().addRecordBytes(100 * MIB);

        assertUnavailable(() -> requireRoomForTakeover(log));
    }

    private void reserveRecordBytes(long byteCount) {
        try (LogReadBudget.Reservation reservation = simulation.getEngine().openLogReservation()) {
            reservation.addRecordBytes(byteCount);
        }
    }

    private void requireRoomForTakeover(SimulatedLog log) {
        try (LogReadBudget.Reservation reservation = simulation.getEngine().openLogReservation()) {
            reservation.requireRoomForTakeover(reservation.readQuery(log.getRecords()));
        }
    }

    private static void assertUnavailable(ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        LtqException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    private static void assertComplete(Simulation simulation, QueryHandle query) {
        simulation.awaitResult(query.getStopFuture());
        assertThat(query.getTerminalEvent())
                .isInstanceOfSatisfying(
                        QueryEvent.End.class, end -> assertThat(end.status()).isEqualTo(Completeness.COMPLETE));
    }

    private static SimulatedLog interruptQuery(Simulation simulation, QueryRequest.Builder request) {
        SimulatedLog log = simulation.createLog();
        QueryHandle query = simulation.startQuery(request, log);
        simulation.getScheduler().advanceMillis(1_000);
        query.abandonQuery();
        simulation.awaitResult(query.getStopFuture());
        assertThat(query.isAbandoned()).isTrue();
        return log.createSuccessor();
    }

    /** The query reads {@code documentCount} documents of 1 MB, and waits 5 s for another. */
    private static QueryRequest.Builder createRequest(String query, int documentCount) {
        return Simulation.createRequest(query)
                .setReachability(Reachability.ofRule(Reachability.Rule.NONE))
                .setSeeds(Stream.concat(
                                Stream.of("slow", "numbers"),
                                IntStream.range(0, documentCount).mapToObj(Integer::toString))
                        .map(path -> SimulatedWeb.ORIGIN + path)
                        .toList());
    }

    private static Simulation createSimulation(long maxQueryBytes, long maxTotalBytes) {
        Simulation simulation = new Simulation(
                new EngineConfig(maxQueryBytes, maxTotalBytes, Duration.ofMinutes(1), 1, LinkPriority.FAIR_SHARE));
        SimulatedWeb web = simulation.getWeb();
        web.setDelayMillis(
                path -> path.equals("slow") ? 5_000 : 10 + 20 * (path.length() > 2 ? 0 : Integer.parseInt(path)));
        web.putTurtle("slow", "");
        web.putTurtle(
                "numbers",
                IntStream.range(0, 400).mapToObj("<numbers> :n %d ."::formatted).collect(Collectors.joining()));
        web.setGenerator(path -> SimulatedWeb.createTurtle(IntStream.range(0, 100)
                .mapToObj(index -> "<" + path + "> :text '" + "a".repeat(10_000) + path + "-" + index + "' .")
                .collect(Collectors.joining())));
        return simulation;
    }
}

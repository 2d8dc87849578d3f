package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.api.Completeness;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedScheduler;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.TimeSource;
import io.ltq.engine.traversal.LinkPriority;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueryLifeCycleTest {
    private static final String NAMES_QUERY = "SELECT ?name { <me> :follows ?f . ?f :name ?name }";

    private final Simulation simulation = new Simulation(
            new EngineConfig(4L << 20, 1L << 30, Duration.ofMinutes(1), 1L << 20, LinkPriority.FAIR_SHARE));
    private final SimulatedWeb web = simulation.getWeb();
    private final SimulatedScheduler scheduler = simulation.getScheduler();
    private final SimulatedLog log = simulation.createLog();

    QueryLifeCycleTest() {
        web.putTurtle("me", "<me> :follows <fast>, <slow> .");
        web.putTurtle("fast", "<fast> :name 'Fast' .");
        web.putTurtle("slow", "<slow> :name 'Slow' .");
        web.setDelayMillis(path -> path.equals("slow") ? 2_000 : 10);
    }

    @Test
    void publishesRowExactlyWhenItIsDurable() {
        QueryHandle query = startQuery(NAMES_QUERY);
        log.setLatencyMillis(500);
        AtomicInteger notificationCount = new AtomicInteger();
        query.addListener(notificationCount::incrementAndGet);
        scheduler.runUntil(() -> query.getRowCount() == 1);
        assertThat(scheduler.getElapsedMillis()).isEqualTo(10 + 10 + 500);
        assertThat(notificationCount).hasValue(1);
        assertThat(query.getProgress().documentsRead()).isEqualTo(2);
        assertThat(query.getProgress().documentsPending()).isEqualTo(1);
        assertThat(simulation.getEngine().getStatistics().getDocumentsRead()).isEqualTo(2);
    }

    @Test
    void publishesPreviewAsSoonAsItHasRows() {
        QueryHandle query = startQuery(NAMES_QUERY + " ORDER BY DESC(?name) LIMIT 1");
        scheduler.runUntil(() -> query.getPreview() != null);
        assertThat(scheduler.getElapsedMillis()).isEqualTo(20);
        assertThat(query.getPreview().rows()).containsExactly(Map.of("name", RdfTerm.ofLiteral("Fast", null, null)));
        assertThat(query.getRowCount()).isZero();
        assertThat(simulation
                        .finishQuery(query)
                        .getRow(0)
                        .bindings()
                        .get("name")
                        .value())
                .isEqualTo("Slow");
    }

    @ParameterizedTest
    @ValueSource(strings = {NAMES_QUERY + " LIMIT 1", "ASK { <me> :follows ?f . ?f :name ?name }"})
    void satisfiedQueryStopsFetching(String sparql) {
        assertThat(Simulation.summarizeManifest(simulation.runQuery(sparql))).containsEntry("slow", "limit_reached");
        assertThat(scheduler.getElapsedMillis()).isLessThan(50);
    }

    @ParameterizedTest
    @CsvSource({
        ":follows/:name, 0",
        ":follows/(:nick|:name), 0",
        ":follows/:alias*/:name?, 0",
        ":follows/!:nick, 0",
        ":follows/:nick, 1",
        "(:follows/^:nick)+, 1"
    })
    void namesPathWithUnmatchedStep(String path, int expectedCount) {
        QueryEvent.End end = Simulation.getEnd(simulation.runQuery("SELECT (COUNT(*) AS ?n) { <me> " + path + " ?o }"));

        assertThat(end.unmatchedPatterns()).hasSize(expectedCount);
    }

    @Test
    void limitAboveRowCountEndsComplete() {
        QueryEvent.End end = Simulation.getEnd(simulation.runQuery(NAMES_QUERY + " LIMIT 100"));
        assertThat(end.status()).isEqualTo(Completeness.COMPLETE);
        assertThat(end.rowCount()).isEqualTo(2);
    }

    @Test
    void cancelSkipsOpenRequests() {
        QueryHandle query = startQuery(NAMES_QUERY);
        scheduler.advanceMillis(100);
        query.cancelQuery();
        assertThat(Simulation.summarizeManifest(simulation.finishQuery(query)))
                .isEqualTo(Map.of("me", "read", "fast", "read", "slow", "cancelled"));
    }

    @ParameterizedTest
    @CsvSource({"0, deadline, 1003", "500, deadline, 1503", "1500, read, 2016"})
    void faultDelayExtendsDeadline(int faultDelayMillis, String expectedOutcome, long maxElapsedMillis) {
        web.setFaultDelay(Duration.ofMillis(faultDelayMillis));
        QueryHandle query =
                simulation.runQuery(Simulation.createRequest(NAMES_QUERY).setTimeoutMs(1_000));
        assertThat(Simulation.summarizeManifest(query)).containsEntry("slow", expectedOutcome);
        assertThat(scheduler.getElapsedMillis()).isBetween(maxElapsedMillis - 3, maxElapsedMillis);
        assertThat(web.getDeadlineExtension()).hasMillis(faultDelayMillis);
        assertThat(query.getDelay().totalMs()).isEqualTo(faultDelayMillis);
    }

    @ParameterizedTest
    @CsvSource({"false, read, 5000", "true, cancelled, 1000"})
    void throttledQueryWaitsUnlessItIsCancelled(boolean isCancelled, String expectedOutcome, long expectedMillis) {
        web.setThrottle(urlCount -> urlCount > 1 ? Math.max(0, 3_000 - scheduler.getElapsedMillis()) * 1_000_000 : 0);
        web.putTurtle("me", "<me> :follows <fast> .");
        web.putTurtle("fast", "<fast> :follows <slow> .");
        QueryHandle query = startQuery("SELECT ?name { <me> :follows/:follows/:name ?name }");
        scheduler.advanceMillis(1_000);
        assertThat(web.getRequestedPaths()).doesNotContain("slow");
        if (isCancelled) {
            query.cancelQuery();
        }
        assertThat(Simulation.summarizeManifest(simulation.finishQuery(query))).containsEntry("slow", expectedOutcome);
        assertThat(scheduler.getElapsedMillis()).isBetween(expectedMillis, expectedMillis + 50);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"?a, ?b ; false", "?a, ?b, ?c ; true"})
    void reportsWhetherItIsComputeBound(String objects, boolean expectedComputeBound) {
        web.putTurtle(
                "me",
                IntStream.range(0, 80).mapToObj(Integer::toString).collect(Collectors.joining(", ", "<me> :n ", " .")));

        QueryHandle query =
                simulation.finishQuery(startQuery("SELECT (COUNT(*) AS ?count) { <me> :n " + objects + " }"));

        assertThat(query.isComputeBound()).isEqualTo(expectedComputeBound);
        assertThat(query.getUrlCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"1, 12, false", "12, 1, true"})
    void reportsManyLargeBodiesAsComputeBound(int documentCount, int mebibytes, boolean expectedComputeBound) {
        Simulation unlimited = new Simulation();
        SimulatedWeb largeWeb = unlimited.getWeb();
        largeWeb.putTurtle(
                "me",
                IntStream.range(0, documentCount)
                        .mapToObj("<me> :follows <large-%d> ."::formatted)
                        .collect(Collectors.joining("\n")));
        IntStream.range(0, documentCount)
                .forEach(index -> largeWeb.putTurtle("large-" + index, " ".repeat(mebibytes << 20)));

        QueryHandle query = unlimited.runQuery("SELECT ?name { <me> :follows/:name ?name }");

        assertThat(query.isComputeBound()).isEqualTo(expectedComputeBound);
    }

    @Test
    void crossProductFailsDurablyAtMemoryLimit() {
        web.putTurtle(
                "me",
                IntStream.range(0, 500)
                        .mapToObj(value -> "<me> :n " + value + " . ")
                        .collect(Collectors.joining()));
        QueryHandle query = startQuery("SELECT * { <me> :n ?a, ?b, ?c }");
        simulation.awaitResult(query.getStopFuture());
        assertFailed(query, ErrorCode.MEMORY_LIMIT_EXCEEDED);
        assertThat(query.getRetainedBytes()).as("the size of the rows").isLessThan(2L << 20);
        assertThat(simulation.getEngine().getStatistics().getRetainedBytes()).isZero();
    }

    @Test
    void endsSmallQueriesThatTogetherExceedTheTotalMemory() {
        long maxTotalBytes = 16L << 20;
        Simulation limited = new Simulation(new EngineConfig(
                maxTotalBytes, maxTotalBytes, Duration.ofMinutes(1), 1L << 20, LinkPriority.FAIR_SHARE));
        limited.getWeb()
                .putTurtle(
                        "me",
                        IntStream.range(0, 500)
                                .mapToObj(value -> "<me> :n " + value + " . ")
                                .collect(Collectors.joining()));
        List<QueryHandle> queries = IntStream.range(0, 20)
                .mapToObj(index -> limited.getEngine()
                        .startQuery(
                                limited.getEngine()
                                        .prepareQuery(Simulation.createRequest("SELECT * { <me> :n ?a, ?b, ?c }")
                                                .build()),
                                "query-" + index,
                                Caller.ANONYMOUS,
                                limited.createLog()))
                .toList()
                .stream()
                .map(limited::awaitResult)
                .toList();
        EngineStatistics statistics = limited.getEngine().getStatistics();
        AtomicLong maxRetainedBytes = new AtomicLong();

        limited.getScheduler().runUntil(() -> {
            maxRetainedBytes.accumulateAndGet(statistics.getRetainedBytes(), Math::max);
            return queries.stream().allMatch(query -> query.getStopFuture().isDone());
        });

        assertThat(maxRetainedBytes.get()).isBetween(maxTotalBytes, maxTotalBytes * 3 / 2);
    }

    @Test
    void failsAtCpuLimit() {
        AtomicLong nanos = new AtomicLong();
        TimeSource advancingClock = new TimeSource() {
            @Override
            public long getNanos() {
                return nanos.addAndGet(1_000_000);
            }

            @Override
            public long getEpochMillis() {
                return 0;
            }
        };
        EngineConfig config = new EngineConfig(1L << 30, 1L << 30, Duration.ofMillis(3), 1, LinkPriority.FAIR_SHARE);
        QueryEngine engine = new QueryEngine(config, web, advancingClock, () -> scheduler, scheduler);
        PreparedQuery prepared =
                engine.prepareQuery(Simulation.createRequest(NAMES_QUERY).build());
        QueryHandle query = simulation.awaitResult(engine.startQuery(prepared, "query-1", Caller.ANONYMOUS, log));
        simulation.awaitResult(query.getStopFuture());
        assertFailed(query, ErrorCode.CPU_LIMIT_EXCEEDED);
    }

    @Test
    void failedFirstAppendRejectsQuery() {
        log.setCrash(0, false);
        assertThatThrownBy(() -> startQuery(NAMES_QUERY))
                .cause()
                .isInstanceOfSatisfying(
                        LtqException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
        assertThat(log.isClosed()).isTrue();
    }

    private QueryHandle startQuery(String sparql) {
        return simulation.startQuery(Simulation.createRequest(sparql), log);
    }

    private void assertFailed(QueryHandle query, ErrorCode expectedCode) {
        assertThat(query.getTerminalEvent())
                .isInstanceOfSatisfying(
                        QueryEvent.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
        QueryHandle logged = QueryEngine.readQuery(log.getRecords());
        assertThat(logged.getTerminalEvent()).isEqualTo(query.getTerminalEvent());
        assertThat(logged.getRowCount()).isEqualTo(query.getRowCount());
    }
}

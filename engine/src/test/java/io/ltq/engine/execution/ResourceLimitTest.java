package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.sun.management.ThreadMXBean;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.QueryDelay;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.DelayAccount;
import io.ltq.engine.spi.ForwardingFetchSession;
import io.ltq.engine.traversal.LinkPriority;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Small requests that denote much work or memory. The limits are those of a node with a heap of 1 GiB. */
class ResourceLimitTest {
    private static final String LONG_NAME = "a".repeat(120_000);
    private static final String LONG_PREFIX = "PREFIX p: <https://pods.test/" + LONG_NAME + "> ";
    private static final String CROSS_PRODUCT = "SELECT (COUNT(*) AS ?count) { <me> :n ?a, ?b, ?c, ?d, ?e, ?f, ?g }";

    /** Garbage counts too. Each request below denotes at least twice as much. */
    private static final long MAX_ALLOCATED_BYTES = 100L << 20;

    private final Simulation simulation = new Simulation(
            new EngineConfig(200L << 20, 400L << 20, Duration.ofSeconds(30), 1, LinkPriority.FAIR_SHARE));
    private final SimulatedLog log = simulation.createLog();

    ResourceLimitTest() {
        simulation.getWeb().putTurtle("me", "<me> :n " + joinNumbers("%d", ", ", 100) + " .");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listExpandingRequests")
    void refusesExpansionBeforeAllocatingIt(QueryRequest.Builder request) {
        long startBytes = getAllocatedBytes();
        assertThat(compileRequest(request)).isEqualTo(ErrorCode.REQUEST_TOO_LARGE);
        assertThat(getAllocatedBytes() - startBytes).isLessThan(MAX_ALLOCATED_BYTES);
    }

    static Stream<Arguments> listExpandingRequests() {
        String objects = joinNumbers("%d", ",", 1_900);
        String values = "ASK { VALUES ?v { " + "p:a ".repeat(30_000) + "} }";
        Map<String, RdfTerm> parameters = Map.of("p", RdfTerm.ofLiteral(LONG_NAME.repeat(10), null, null));
        return Stream.of(
                        Simulation.createRequest(LONG_PREFIX + values),
                        Simulation.createRequest("BASE <" + LONG_NAME + "/> " + values.replace("p:a", "<a>")),
                        Simulation.createRequest("BASE <" + LONG_NAME + "/> " + "BASE <a/> ".repeat(4_000) + "ASK {}"),
                        Simulation.createRequest(
                                LONG_PREFIX + "ASK { VALUES ?v { " + "''^^p:a ".repeat(15_000) + "} }"),
                        Simulation.createRequest(LONG_PREFIX + "ASK { p:s :n " + objects + " }"),
                        Simulation.createRequest("ASK { <me> ?" + LONG_NAME + " " + objects + " }"),
                        Simulation.createRequest("ASK { <me> :n ?o . '" + LONG_NAME + "' :n " + objects + " }"),
                        Simulation.createRequest(
                                LONG_PREFIX + "ASK { p:s " + joinNumbers(":n%d", "|", 400) + " 1,2,3,4 }"),
                        Simulation.createRequest(LONG_PREFIX + "CONSTRUCT { p:s :n " + objects + " } { <me> :n 1 }"),
                        Simulation.createRequest(LONG_PREFIX + "ASK { <me> :n 1 }")
                                .setReachability(Reachability.ofPath(joinNumbers("p:%d", "|", 1_900))),
                        Simulation.createRequest("ASK { <me> :n " + "?p, ".repeat(1_900) + "1 }")
                                .setParameters(parameters))
                .map(request -> arguments(request));
    }

    /** The limit leaves room for a filter that is copied to every branch, and for chains that share patterns. */
    @ParameterizedTest
    @EnumSource(names = {"QUERY", "DEMAND", "MATCH", "SOLID"})
    void describesLargestQueryInBoundedMemory(Reachability.Rule rule) {
        String branches = joinNumbers("{ <me> :n%d ?v }", " UNION ", 200);
        String cycle = "?v p:a ?w . ?w p:b ?x . ?x p:c ?y . ?y p:d ?v . ?v p:e ?x . ?w p:f ?y . ?x :n ?z ";
        String query =
                LONG_PREFIX + "ASK { " + branches + cycle + "FILTER(?v IN (" + joinNumbers("p:%d", ",", 8) + ")) }";
        long startBytes = getAllocatedBytes();

        simulation.awaitResult(simulation
                .startQuery(Simulation.createRequest(query).setReachability(Reachability.ofRule(rule)), log)
                .getStopFuture());

        assertThat(getAllocatedBytes() - startBytes).isLessThan(MAX_ALLOCATED_BYTES);
        assertThat(log.getByteCount()).isLessThan(4 << 20);
    }

    @Test
    void acceptsTenThousandSeedsOfOrdinaryLength() {
        String query = "PREFIX p: <https://pods.test/" + "a".repeat(150) + "> ASK { VALUES ?s { "
                + joinNumbers("p:%d", " ", 10_000) + " } ?s :n ?o }";
        assertThat(compileRequest(Simulation.createRequest(query))).isNull();
    }

    @Test
    void boundsPreviewThatRepeatsLongTerm() {
        simulation.getWeb().setDelayMillis(path -> path.equals("slow") ? 2_000 : 10);
        String sparql = "SELECT * { <me> :n ?a, ?b BIND('" + LONG_NAME + "' AS ?text) OPTIONAL { <slow> :n ?c } }";
        QueryHandle query =
                simulation.startQuery(Simulation.createRequest(sparql).setPreviewRows(10_000), log);

        simulation.getScheduler().runUntil(() -> query.getPreview() != null);

        assertThat(query.getPreview().rows()).hasSizeBetween(20, 100);
        assertThat(Json.encodeValue(query.getPreview()).length).isLessThan(9 << 20);
    }

    @Test
    void chargesPreviewToItsQuery() {
        simulation.getWeb().setDelayMillis(path -> path.equals("slow") ? 2_000 : 10);
        String sparql = "SELECT * { <me> :n ?a, ?b " + joinNumbers("BIND(?a AS ?v%d)", " ", 15)
                + " OPTIONAL { <slow> :n ?c } }";
        QueryHandle query =
                simulation.startQuery(Simulation.createRequest(sparql).setPreviewRows(10_000), log);

        simulation.getScheduler().advanceMillis(1_000);

        assertThat(query.getPreview().rows().size()).isGreaterThan(5_000);
        assertThat(simulation.getEngine().getStatistics().getRetainedBytes()).isGreaterThan(15 << 20);
    }

    @Test
    void chargesCompiledQueryUntilItStops() {
        simulation.getWeb().setDelayMillis(path -> 2_000);
        QueryHandle query = simulation.startQuery(
                Simulation.createRequest("ASK { <me> :n ?n VALUES ?n { " + "1 ".repeat(100_000) + "} }"), log);

        simulation.getScheduler().advanceMillis(1_000);

        assertThat(simulation.getEngine().getStatistics().getRetainedBytes()).isGreaterThan(15 << 20);
        simulation.awaitResult(query.getStopFuture());
        assertThat(query.getRetainedBytes()).isLessThan(1 << 20);
    }

    @Test
    void waitingQueriesKeepOnlyTheExpansionMemoryThatTheyNeed() {
        simulation.getWeb().putTurtle("list", "<list> :n " + joinNumbers("%d", ", ", 51_000) + " .");
        simulation.getWeb().setDelayMillis(path -> path.equals("slow") ? 8_000 : 10);
        for (int index = 0; index < 5; index++) {
            simulation.startQuery(
                    Simulation.createRequest("SELECT (COUNT(*) AS ?count) { <list> :n ?n OPTIONAL { <slow> :m ?m } }"),
                    simulation.createLog());
        }
        QueryHandle query =
                simulation.startQuery(Simulation.createRequest("SELECT (COUNT(*) AS ?count) { <list> :n ?n }"), log);

        simulation.getScheduler().advanceMillis(2_000);

        assertThat(query.getTerminalEvent()).isInstanceOf(QueryEvent.End.class);
    }

    @Test
    void failsOnRowThatRepeatsLongTerm() {
        String bindings =
                "BIND('" + "\\b".repeat(100_000) + "' AS ?text) " + joinNumbers("BIND(?text AS ?v%d)", " ", 100);
        QueryHandle query =
                simulation.startQuery(Simulation.createRequest("SELECT * { <me> :n 1 " + bindings + " }"), log);

        assertFailure(query, ErrorCode.MEMORY_LIMIT_EXCEEDED, "one row has more than");
    }

    @Test
    void endedQueryRetainsNoSourceOfItsDelay() {
        List<WeakReference<Object>> sources = new ArrayList<>();
        QueryEngine engine = simulation
                .getEngine()
                .withSessionDecorator(session -> new ForwardingFetchSession(session) {
                    @Override
                    public void recordDelays(DelayAccount account) {
                        Object source = new Object();
                        sources.add(new WeakReference<>(source));
                        account.recordTotal(source, QueryDelay.Cause.THROTTLE, 1);
                    }
                });
        PreparedQuery prepared = engine.prepareQuery(
                Simulation.createRequest("SELECT * { <me> :n ?n }").build());

        QueryHandle query = simulation.finishQuery(
                simulation.awaitResult(engine.startQuery(prepared, "query-1", Caller.ANONYMOUS, log)));
        System.gc();

        assertThat(sources).isNotEmpty().allMatch(source -> source.refersTo(null));
        assertThat(query.getDelay()).isNotNull();
    }

    @Test
    void stopsEvaluationOnCancel() {
        QueryHandle query = simulation.startQuery(Simulation.createRequest(CROSS_PRODUCT), log);
        simulation.getScheduler().runUntil(query::isComputeBound);

        query.cancelQuery();

        assertFailure(query, ErrorCode.CANCELLED, "cancelled");
    }

    @Test
    void stopsEvaluationAtTimeout() {
        QueryHandle query =
                simulation.startQuery(Simulation.createRequest(CROSS_PRODUCT).setTimeoutMs(1_000), log);
        simulation.getScheduler().runUntil(query::isComputeBound);

        // The first reading starts a slice, so the second is charged to evaluation.
        simulation.getScheduler().schedulePause(1, 1_000);

        assertFailure(query, ErrorCode.CPU_LIMIT_EXCEEDED, "timeoutMs=1000");
    }

    @Test
    void endsAsPartialIfEvaluationIsShortAfterCancel() {
        simulation.getWeb().setDelayMillis(path -> path.equals("slow") ? 2_000 : 10);
        QueryHandle query = simulation.startQuery(
                Simulation.createRequest("SELECT (COUNT(*) AS ?count) { <me> :n ?a, ?b, ?c OPTIONAL { <slow> :n ?d } }")
                        .setPreviewRows(0),
                log);
        simulation.getScheduler().runUntil(query::isComputeBound);

        query.cancelQuery();
        simulation.awaitResult(query.getStopFuture());

        assertThat(Simulation.summarizeManifest(query)).containsEntry("slow", "cancelled");
        assertThat(query.getRow(0).bindings().get("count").value()).isEqualTo("1000000");
    }

    private void assertFailure(QueryHandle query, ErrorCode expectedCode, String expectedDetail) {
        simulation.awaitResult(query.getStopFuture());
        assertThat(query.getTerminalEvent()).isInstanceOfSatisfying(QueryEvent.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(expectedCode);
            assertThat(failure.detail()).contains(expectedDetail);
        });
    }

    /** Returns the code of the refusal, or null. */
    private ErrorCode compileRequest(QueryRequest.Builder request) {
        try {
            simulation.getEngine().prepareQuery(request.build());
            return null;
        } catch (LtqException e) {
            assertThat(e.getDetail()).contains("more than 2097152 characters");
            return e.getCode();
        }
    }

    private static String joinNumbers(String format, String separator, int count) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(separator));
    }

    private static long getAllocatedBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }
}

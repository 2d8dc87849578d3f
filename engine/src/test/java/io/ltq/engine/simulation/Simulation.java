package io.ltq.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.engine.execution.Caller;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.traversal.LinkPriority;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** An engine with a simulated clock, web and log, in which each directory is a pod. Runs are deterministic. */
public final class Simulation {
    private final SimulatedScheduler scheduler = new SimulatedScheduler();
    private final SimulatedWeb web = new SimulatedWeb(scheduler);
    private final QueryEngine engine;

    public Simulation() {
        this(EngineConfig.DEFAULT);
    }

    public Simulation(EngineConfig config) {
        engine = new QueryEngine(config, web, scheduler, () -> scheduler, scheduler)
                .withPodKeys(url -> url.substring(0, url.lastIndexOf('/')));
    }

    public static Simulation withLinkPriority(LinkPriority priority) {
        return new Simulation(new EngineConfig(1L << 30, 1L << 30, Duration.ofMinutes(1), 1L << 30, priority));
    }

    /** Starts a request whose query has the base and the prefixes of the simulated web. */
    public static QueryRequest.Builder createRequest(String query) {
        return QueryRequest.newBuilder("BASE <" + SimulatedWeb.ORIGIN + "> " + SimulatedWeb.PREFIXES + query);
    }

    public static List<QueryEvent.Row> listRows(QueryHandle query) {
        return IntStream.range(0, query.getRowCount()).mapToObj(query::getRow).toList();
    }

    public static QueryEvent.End getEnd(QueryHandle query) {
        assertThat(query.getTerminalEvent()).isInstanceOf(QueryEvent.End.class);
        return (QueryEvent.End) query.getTerminalEvent();
    }

    /** Maps each path of the manifest to the wire name of its reason or, without one, of its outcome. */
    public static Map<String, String> summarizeManifest(QueryHandle query) {
        Map<String, String> summary = new LinkedHashMap<>();
        query.iterateManifest()
                .forEachRemaining(entry -> summary.put(
                        entry.url().replace(SimulatedWeb.ORIGIN, ""),
                        entry.reason() == null
                                ? entry.outcome().getWireName()
                                : entry.reason().getWireName()));
        return summary;
    }

    public SimulatedScheduler getScheduler() {
        return scheduler;
    }

    public SimulatedWeb getWeb() {
        return web;
    }

    public QueryEngine getEngine() {
        return engine;
    }

    public SimulatedLog createLog() {
        return new SimulatedLog(scheduler, List.of());
    }

    /** Starts a query and runs until it is accepted. */
    public QueryHandle startQuery(QueryRequest.Builder request, SimulatedLog log) {
        return awaitResult(engine.startQuery(engine.prepareQuery(request.build()), "query-1", Caller.ANONYMOUS, log));
    }

    /** Starts a query with {@code previous} as its previous one, and runs until it is accepted. */
    public QueryHandle startRefresh(
            QueryRequest.Builder request, QueryHandle previous, Caller caller, SimulatedLog log) {
        request.setPrevious(previous.getAccepted().id());
        return awaitResult(engine.startQuery(engine.prepareQuery(request.build()), "refresh", caller, log, previous));
    }

    /** Resumes the query of {@code log} and runs until the takeover is durable. */
    public QueryHandle resumeQuery(SimulatedLog log) {
        return awaitResult(engine.resumeQuery(log.getRecords(), Caller.ANONYMOUS, log));
    }

    /** Runs a query to its end and verifies its answer. */
    public QueryHandle runQuery(QueryRequest.Builder request) {
        return finishQuery(startQuery(request, createLog()));
    }

    public QueryHandle runQuery(String query) {
        return runQuery(createRequest(query));
    }

    /** Runs the only running query to its end, and verifies its answer and that it released its resources. */
    public QueryHandle finishQuery(QueryHandle query) {
        awaitResult(query.getStopFuture());
        AnswerAssertions.assertVerified(query, web);
        assertThat(web.getOpenSessionCount()).isZero();
        assertThat(engine.getStatistics().getRunningQueryCount()).isZero();
        assertThat(engine.getStatistics().getRetainedBytes()).isZero();
        assertThat(engine.getStatistics().getDocumentsPending()).isZero();
        return query;
    }

    public <T> T awaitResult(CompletableFuture<T> future) {
        scheduler.runUntil(future::isDone);
        return future.join();
    }
}

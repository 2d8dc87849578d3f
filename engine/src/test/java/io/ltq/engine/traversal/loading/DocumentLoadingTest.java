package io.ltq.engine.traversal.loading;

import static io.ltq.engine.simulation.SimulatedWeb.ORIGIN;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.QueryDelay;
import io.ltq.api.Reason;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.simulation.SimulatedScheduler;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.traversal.LinkPriority;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs queries over documents that need contexts, a second request or the parser pool. */
class DocumentLoadingTest {
    private static final String NAMES_QUERY = "SELECT ?name { <a> :p ?member . ?member :name ?name }";
    private static final String NAME_CONTEXT = "{'@context': {'name': 'urn:ex:name'}}";
    private static final int MAX_QUERY_BYTES = 32 << 20;

    private final Simulation simulation = new Simulation(new EngineConfig(
            MAX_QUERY_BYTES, 2L * MAX_QUERY_BYTES, Duration.ofMinutes(1), 1 << 20, LinkPriority.FAIR_SHARE));
    private final SimulatedWeb web = simulation.getWeb();

    @Test
    void fetchesContextOnceOutsideManifestAndResolvesItsReferencesAfterRedirects() {
        linkMembers(2);
        web.setGenerator(path -> createJsonLd("{'@context': 'moved', '@id': '', 'name': 'N'}"));
        web.putResponse("moved#context", SimulatedWeb.createRedirect("v2/context"));
        web.putResponse("v2/context#context", createJsonLd("{'@context': 'terms'}"));
        web.putResponse("v2/terms#context", createJsonLd(NAME_CONTEXT));

        QueryHandle query = runQuery();

        assertThat(Simulation.summarizeManifest(query)).isEqualTo(Map.of("a", "read", "0", "read", "1", "read"));
        assertThat(query.getRowCount()).isEqualTo(2);
        assertThat(web.getRequestedPaths()).doesNotHaveDuplicates();
    }

    @Test
    void namesTheCauseOfEachFailure() {
        linkMembers(6);
        web.putResponse("0", createJsonLd("{\n'@context': 'missing'}"));
        web.putResponse("1", createJsonLd("{'@context': 'file:///context'}"));
        web.putResponse("2", createJsonLd("{'@context': 'large'}"));
        web.putResponse("large#context", createJsonLd(NAME_CONTEXT + " ".repeat(4 << 20)));
        web.putTurtle("3", "\n<3> :name 'N'\n :age 3 .");
        web.putResponse("4", createJsonLd("[" + "{},".repeat(3_000_000) + "{}]"));
        web.putResponse("5", createJsonLd("{'@context': {'" + "🧪".repeat(10_000) + "': 1}}"));

        Map<String, String> details = getDetails(runQuery());

        assertThat(details.get("0"))
                .isEqualTo(
                        "line 2, column 13: cannot load the JSON-LD context " + ORIGIN + "missing: absent, HTTP 404");
        assertThat(details.get("1")).contains("file:///context: it is not an http or https URL");
        assertThat(details.get("2")).endsWith("large: too_large (the limit is 4194304 bytes)");
        assertThat(details.get("3")).isEqualTo("line 3, column 2: expected ',', ';' or '.'");
        assertThat(details.get("4")).isEqualTo("indexing the document needs more than 16777216 bytes of memory");
        assertThat(details.get("5")).startsWith("line 1, column 14: the term").hasSizeLessThan(1_000);
    }

    @Test
    void asksForAnyRepresentationOnceAfterNotAcceptable() {
        linkMembers(3);
        web.setGenerator(path -> new FetchResult.Missed(Reason.HTTP_ERROR, 406));
        web.putResponse("0#any", SimulatedWeb.createResponse("text/n3", "<> <urn:ex:name> 'N' ."));
        web.putResponse("1#any", new FetchResult.NotRdf("text/html"));

        QueryHandle query = runQuery();

        assertThat(Simulation.summarizeManifest(query))
                .isEqualTo(Map.of("a", "read", "0", "read", "1", "not_rdf", "2", "http_error"));
        assertThat(query.getRowCount()).isOne();
    }

    @Test
    void keepsServerErrorUnlessUnconvertedFileIsRdf() {
        web.putTurtle("a", "<a> :p <page.html>, <other>, <rules.n3> .");
        web.putResponse("rules.n3#any", SimulatedWeb.createResponse("text/n3", "<> <urn:ex:name> 'N' ."));
        web.setGenerator(path -> path.endsWith("#any")
                ? new FetchResult.NotRdf("text/html")
                : new FetchResult.Missed(Reason.HTTP_ERROR, 500));

        assertThat(Simulation.summarizeManifest(runQuery()))
                .isEqualTo(Map.of("a", "read", "page.html", "http_error", "other", "http_error", "rules.n3", "read"));
    }

    @Test
    void failsDocumentWhoseContextIsAnonymousCopy() {
        linkMembers(1);
        web.putResponse("0", createJsonLd("{'@context': 'terms', '@id': '', 'name': 'N'}"));
        web.putResponse("terms#context", ((FetchResult.Fetched) createJsonLd("{'@context': {}}")).asAnonymousCopy());

        assertThat(getDetails(runQuery()).get("0")).endsWith("terms: pod_rate_limit");
    }

    @Test
    void readsGenericXmlAndJsonOnlyIfTheyAreRdf() {
        linkMembers(3);
        web.putResponse("0", SimulatedWeb.createResponse("application/xml", """
                <r:RDF xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns:e="urn:ex:">
                <r:Description r:about="" e:name="N"/></r:RDF>"""));
        web.putResponse("1", SimulatedWeb.createResponse("application/xml", "<rss/>"));
        web.putResponse("2", SimulatedWeb.createResponse("application/json", "{}"));

        QueryHandle query = runQuery();

        assertThat(Simulation.summarizeManifest(query))
                .isEqualTo(Map.of("a", "read", "0", "read", "1", "not_rdf", "2", "not_rdf"));
        assertThat(query.getRowCount()).isOne();
    }

    /** All bodies arrive at the same instant, with five times the size that the query may retain. */
    @Test
    void readsManyLargeDocumentsWithinItsMemory() {
        int documentCount = 80;
        String padding = "<s> :other 'text' .\n".repeat(100_000);
        linkMembers(documentCount);
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :name 'N' ." + padding));

        QueryHandle query = runQuery();

        assertThat(Simulation.getEnd(query).status()).isEqualTo(Completeness.COMPLETE);
        assertThat(query.getRowCount()).isEqualTo(documentCount);
        assertThat(web.getRequestedPaths()).allMatch(path -> Collections.frequency(web.getRequestedPaths(), path) <= 2);
        assertThat(simulation.getEngine().getStatistics().getCpuNanos())
                .as("the query's slices take no simulated time")
                .isPositive()
                .isEqualTo(simulation.getEngine().getStatistics().getParserCpuNanos());
    }

    @Test
    void loadsLargeContextWhileWaitingBodiesFillTheBudget() {
        int documentCount = 300;
        linkMembers(documentCount);
        web.setGenerator(path -> createJsonLd("{'@context': 'context', '@id': '', 'name': 'N'}" + " ".repeat(50_000)));
        String terms = IntStream.range(0, 20_000)
                .mapToObj(index -> "'term" + index + "': 'urn:ex:term',")
                .collect(joining());
        web.putResponse("context#context", createJsonLd("{'@context': {" + terms + "'name': 'urn:ex:name'}}"));

        assertThat(runQuery().getRowCount()).isEqualTo(documentCount);
    }

    @Test
    void releasesBodiesOfCancelledQuery() {
        linkMembers(300);
        web.setGenerator(path -> createJsonLd("{'@context': 'context'}" + " ".repeat(50_000)));
        web.setDelayMillis(path -> path.startsWith("context") ? 5_000 : 10);
        QueryHandle query = simulation.startQuery(Simulation.createRequest(NAMES_QUERY), simulation.createLog());
        simulation.getScheduler().advanceMillis(1_000);
        long unparsedBytes = simulation.getEngine().getStatistics().getUnparsedBytes();
        assertThat(unparsedBytes).isBetween(MAX_QUERY_BYTES / 4L, MAX_QUERY_BYTES / 3L);
        assertThat(query.getRetainedBytes()).isGreaterThan(unparsedBytes);

        query.cancelQuery();

        assertThat(Simulation.getEnd(awaitEnd(query)).reasons()).isEqualTo(Map.of(Reason.CANCELLED, 300));
    }

    @Test
    void extendsTheDeadlineWhileBodiesWaitForTheQuerysThread() {
        linkMembers(200);
        web.putResponse("context#context", createJsonLd(NAME_CONTEXT));
        web.setGenerator(path -> createLinkingJsonLd(path + "-next"));
        QueryHandle query = simulation.startQuery(
                Simulation.createRequest("SELECT ?name { <a> :p/:p/:p/:name ?name }")
                        .setTimeoutMs(2_000),
                simulation.createLog());

        occupyThreadBetweenSlices(100);

        assertThat(Simulation.getEnd(awaitEnd(query)).reasons()).isEmpty();
        assertThat(query.getRowCount()).isEqualTo(200);
        assertThat(query.getDelay().msByCause().get(QueryDelay.Cause.PARSERS))
                .isGreaterThan(2_000)
                .isEqualTo(simulation.getEngine().getStatistics().getParserWaitNanos() / 1_000_000);
    }

    @Test
    void chargesSmallBodiesThatWaitForTheQuerysThread() {
        linkMembers(2_000);
        web.putResponse("context#context", createJsonLd(NAME_CONTEXT));
        web.setGenerator(path -> createLinkingJsonLd("a"));
        QueryHandle query = simulation.startQuery(Simulation.createRequest(NAMES_QUERY), simulation.createLog());
        simulation.getScheduler().runUntil(() -> web.getRequestedPaths().size() > 2_000);

        web.setThrottle(urlCount -> 1_000_000);
        simulation.getScheduler().advanceMillis(100);
        assertThat(simulation.getEngine().getStatistics().getUnparsedBytes())
                .isBetween(MAX_QUERY_BYTES / 4L, MAX_QUERY_BYTES / 3L);
        web.setThrottle(urlCount -> 0);

        assertThat(awaitEnd(query).getRowCount()).isEqualTo(2_000);
    }

    /** The second level has twice the size of the whole budget, and its responses would arrive together. */
    @Test
    void requestsNoMoreBodiesThanItExpectsToFit() {
        linkMembers(100);
        web.putResponse("context#context", createJsonLd(NAME_CONTEXT));
        web.setGenerator(path -> createLinkingJsonLd(
                IntStream.range(0, 20).mapToObj(index -> path + "-" + index).toArray(String[]::new)));

        QueryHandle query = awaitEnd(simulation.startQuery(
                Simulation.createRequest("SELECT ?name { <a> :p/:p/:name ?name }"), simulation.createLog()));

        assertThat(query.getRowCount()).isEqualTo(2_000);
        assertThat(web.getRequestedPaths()).doesNotHaveDuplicates();
    }

    /** Stands for other queries, whose slices take {@code millis} in each round of the thread. */
    private void occupyThreadBetweenSlices(int millis) {
        SimulatedScheduler scheduler = simulation.getScheduler();
        scheduler.execute(() -> {
            scheduler.schedulePause(0, millis);
            scheduler.getNanos();
            occupyThreadBetweenSlices(millis);
        });
    }

    /** Returns a document of 20 KB that has a remote context, a name and links to {@code targetPaths}. */
    private static FetchResult createLinkingJsonLd(String... targetPaths) {
        return createJsonLd(Stream.of(targetPaths)
                        .map(path -> "{'@id': '" + path + "'}")
                        .collect(joining(",", "{'@context': 'context', '@id': '', 'name': 'N', 'urn:ex:p': [", "]}"))
                + " ".repeat(20_000));
    }

    private void linkMembers(int count) {
        web.putTurtle(
                "a",
                IntStream.range(0, count).mapToObj(index -> "<" + index + ">").collect(joining(",", "<a> :p ", ".")));
    }

    private QueryHandle runQuery() {
        return awaitEnd(simulation.startQuery(Simulation.createRequest(NAMES_QUERY), simulation.createLog()));
    }

    private QueryHandle awaitEnd(QueryHandle query) {
        simulation.awaitResult(query.getStopFuture());
        assertThat(simulation.getEngine().getStatistics().getUnparsedBytes()).isZero();
        return query;
    }

    private static Map<String, String> getDetails(QueryHandle query) {
        Map<String, String> details = new HashMap<>();
        query.iterateManifest()
                .forEachRemaining(entry -> details.put(entry.url().replace(ORIGIN, ""), entry.detail()));
        return details;
    }

    private static FetchResult createJsonLd(String singleQuoted) {
        return SimulatedWeb.createResponse("application/ld+json", singleQuoted.replace('\'', '"'));
    }
}

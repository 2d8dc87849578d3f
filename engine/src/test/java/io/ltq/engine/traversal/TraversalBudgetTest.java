package io.ltq.engine.traversal;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.Outcome;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.rdf.IndexedDocument;
import io.ltq.engine.rdf.SourceDocument;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.FetchResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TraversalBudgetTest {
    private static final String POSTS_QUERY = "SELECT * { <me> :follows ?f . ?f :item ?post . ?post :text ?text }";

    private final Simulation simulation = new Simulation(
            new EngineConfig(128L << 20, 128L << 20, Duration.ofMinutes(1), 1L << 30, LinkPriority.FAIR_SHARE));
    private final SimulatedWeb web = simulation.getWeb();

    TraversalBudgetTest() {
        web.putTurtle("me", "<me> :follows <hub>, <friend> .");
        web.putTurtle("friend", createLinks("friend", "friend/", 3));
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :text 'hello' ."));
        web.setDelayMillis(path -> path.startsWith("friend") ? 2_000 : 10);
    }

    @Test
    void hubLeavesBudgetForSlowFriendAndListsEveryLink() {
        web.putTurtle("hub", createLinks("hub", "hub/", 200_000));
        QueryHandle query =
                awaitEnd(startQuery(Simulation.createRequest(POSTS_QUERY).setMaxDocuments(1_000)));
        assertThat(Simulation.summarizeManifest(query))
                .hasSize(200_006)
                .containsAllEntriesOf(Map.of("friend/0", "read", "friend/1", "read", "friend/2", "read"));
        assertThat(Simulation.getEnd(query).reasons()).isEqualTo(Map.of(Reason.MAX_DOCUMENTS, 199_006));
        assertThat(query.getRowCount()).isEqualTo(997);
        assertThat(query.getRetainedBytes()).isLessThan(2_000_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"QUERY", "DEMAND"})
    void hubDoesNotDisplaceLinksThatItSharesWithSlowFriend(Reachability.Rule rule) {
        web.putTurtle(
                "hub",
                createLinks("hub", "hub/", 2_000)
                        + createLinks("hub", "friend/", 3)
                        + createLinks("hub", "tail/", 2_000));
        web.putTurtle("friend/2", "<friend/2> :item <nested> .");

        QueryHandle query = simulation.runQuery(Simulation.createRequest(POSTS_QUERY.replace(":item", ":item+"))
                .setReachability(Reachability.ofRule(rule))
                .setMaxDocuments(200));

        assertThat(Simulation.summarizeManifest(query))
                .containsAllEntriesOf(
                        Map.of("friend/0", "read", "friend/1", "read", "friend/2", "read", "nested", "read"));
        assertThat(Simulation.getEnd(query).counts()).containsEntry(Outcome.READ, 200);
    }

    @Test
    void endsAsPartialBeforeDocumentsExhaustMemory() {
        Simulation limited = new Simulation(
                new EngineConfig(16L << 20, 128L << 20, Duration.ofMinutes(1), 1L << 30, LinkPriority.FAIR_SHARE));
        limited.getWeb().putTurtle("me", createLinks("me", "post/", 12_000));
        limited.getWeb().setDelayMillis(path -> Math.floorMod(path.hashCode(), 2_000));
        limited.getWeb()
                .setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :text '" + path.repeat(200) + "' ."));

        QueryHandle query =
                limited.runQuery("SELECT (COUNT(?text) AS ?count) { <me> :item ?post . ?post :text ?text }");

        assertThat(Simulation.getEnd(query).reasons()).containsOnlyKeys(Reason.MAX_DOCUMENTS);
        assertThat(Simulation.getEnd(query).counts().get(Outcome.READ)).isGreaterThan(2_000);
    }

    /** The documents need more than the 24 MiB of an ordinary query. */
    @ParameterizedTest
    @CsvSource({"1024, COMPLETE", "32, PARTIAL"})
    void raisesMemoryLimitWithDocumentsWhileNodeHasRoom(long totalMebibytes, Completeness expectedStatus) {
        Simulation limited = new Simulation(new EngineConfig(
                24L << 20, totalMebibytes << 20, Duration.ofMinutes(1), 1L << 30, LinkPriority.FAIR_SHARE));
        limited.getWeb().setDelayMillis(path -> Math.floorMod(path.hashCode(), 200));
        limited.getWeb()
                .setGenerator(path -> SimulatedWeb.createTurtle(
                        path.contains("/")
                                ? "<" + path + "> :text 1 ."
                                : createLinks(path, path.equals("me") ? "list" : path + "/", 400)));
        QueryHandle query = limited.startQuery(
                Simulation.createRequest("SELECT (COUNT(*) AS ?count) { <me> :item/:item/:text ?text }")
                        .setMaxDocuments(400_000),
                limited.createLog());

        limited.awaitResult(query.getStopFuture());

        assertThat(Simulation.getEnd(query).status()).isEqualTo(expectedStatus);
    }

    @Test
    void endsAsPartialBeforeDocumentsExhaustCpuTime() {
        Simulation limited = new Simulation(
                new EngineConfig(128L << 20, 128L << 20, Duration.ofMillis(1_200), 1L << 30, LinkPriority.FAIR_SHARE));
        limited.getWeb().putTurtle("me", createLinks("me", "fast/", 1_500) + createLinks("me", "slow/", 1_500));
        limited.getWeb().setDelayMillis(path -> path.equals("slow/0") ? 600 : path.startsWith("slow") ? 2_500 : 10);
        limited.getWeb().setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :text 'hello' ."));
        QueryHandle query = limited.startQuery(
                Simulation.createRequest("SELECT * { <me> :item ?post . ?post :text ?text }"), limited.createLog());
        limited.getScheduler().advanceMillis(500);

        // The first reading starts the slice that the first slow response causes, so the second is charged.
        limited.getScheduler().schedulePause(2, 1_000);

        assertThat(Simulation.getEnd(limited.finishQuery(query)).reasons()).containsOnlyKeys(Reason.MAX_DOCUMENTS);
    }

    @Test
    void pagedHubLeavesBudgetForSlowFriend() {
        web.putTurtle("hub", createLinks("hub", "page", 20));
        for (int page = 0; page < 20; page++) {
            web.putTurtle("page" + page, createLinks("page" + page, "hub/" + page + "/", 30));
        }
        QueryHandle query = simulation.runQuery(
                Simulation.createRequest(POSTS_QUERY.replace(":item", ":item+")).setMaxDocuments(200));
        assertThat(Simulation.summarizeManifest(query)).containsEntry("friend/2", "read");
        assertThat(Simulation.getEnd(query).counts()).containsEntry(Outcome.READ, 200);
    }

    @Test
    void stalledHubLinksDoNotDelayFriend() {
        web.putTurtle("hub", createLinks("hub", "hub/", 1_000));
        web.setDelayMillis(path -> path.startsWith("hub/") ? 60_000 : path.equals("friend") ? 100 : 10);
        QueryHandle query = startQuery(Simulation.createRequest(POSTS_QUERY).setMaxDocuments(200));
        simulation.getScheduler().advanceMillis(150);
        assertThat(query.getRowCount()).isEqualTo(3);
        assertThat(Simulation.getEnd(simulation.finishQuery(query)).reasons())
                .isEqualTo(Map.of(Reason.DEADLINE, 1_000));
    }

    @Test
    void hubLinksThatQueryCannotUseCostNoStepOrLogByte() {
        web.putTurtle(
                "hub",
                "<hub> :name 'Hub' . " + createLinks("hub", "user", 20_000).replace(":item", ":follows"));
        SimulatedLog log = simulation.createLog();
        QueryHandle query = awaitEnd(
                simulation.startQuery(Simulation.createRequest("SELECT * { <me> :follows ?f . ?f :name ?name }"), log));
        assertThat(query.getRowCount()).isEqualTo(1);
        assertThat(parseStepCount(query)).isLessThan(200);
        assertThat(log.getByteCount()).isLessThan(4_000);
    }

    @Test
    void hubQueriesTakeTurnsWithoutLosingTime() {
        FetchResult.Fetched hub = (FetchResult.Fetched) SimulatedWeb.createTurtle(createLinks("hub", "hub/", 60_000));
        web.putResponse("hub", hub);
        SourceDocument source = new SourceDocument(SimulatedWeb.ORIGIN + "hub", hub.contentType(), hub.body());
        long indexBytes = new IndexedDocument(
                        source, JsonLdContexts.createWithoutRemoteContexts(), null, Long.MAX_VALUE, () -> false)
                .getRetainedBytes();
        QueryRequest.Builder request =
                Simulation.createRequest(POSTS_QUERY).setMaxDocuments(100).setTimeoutMs(5_000);
        List<QueryHandle> queries =
                Stream.generate(() -> startQuery(request)).limit(4).toList();
        simulation.getScheduler().advanceMillis(1_000);
        assertThat(queries)
                .filteredOn(query -> query.getRowCount() > 0)
                .singleElement()
                .satisfies(query -> assertThat(query.getRetainedBytes()).isGreaterThan(1_000_000));
        // The waiting queries hold none of the hub's triples, but share the charge for its index. A query updates its
        // share when it runs, which the friend's response causes.
        simulation.getScheduler().advanceMillis(2_000);
        assertThat(queries)
                .filteredOn(query -> query.getRowCount() == 0)
                .hasSize(3)
                .allSatisfy(query ->
                        assertThat(query.getRetainedBytes() - indexBytes / 3).isBetween(0L, 1_000_000L));
        queries.get(1).cancelQuery();
        for (int index : List.of(0, 2, 3)) {
            assertThat(Simulation.getEnd(awaitEnd(queries.get(index))).counts()).containsEntry(Outcome.READ, 100);
        }
    }

    @Test
    void stepCountIsLinearInContainerSize() {
        assertThat(countContainerSteps(20_000)).isBetween(20_000L, 110 * countContainerSteps(200));
    }

    @Test
    void endlessPagesEndAtBudget() {
        web.setGenerator(
                path -> SimulatedWeb.createTurtle("<" + path + "> :next <" + (Integer.parseInt(path) + 1) + "> ."));
        QueryHandle query = simulation.runQuery(
                Simulation.createRequest("SELECT * { <0> :next+ ?page }").setMaxDocuments(300));
        assertThat(Simulation.summarizeManifest(query)).hasSize(301).containsEntry("300", "max_documents");
    }

    @Test
    void skippedDocumentsDoNotUseBudget() {
        web.putTurtle("hub", createLinks("hub", "hub/", 50));
        for (int index = 0; index < 50; index++) {
            web.putResponse("hub/" + index, new FetchResult.Missed(Reason.POD_RATE_LIMIT, 0));
        }
        assertThat(simulation
                        .runQuery(Simulation.createRequest(POSTS_QUERY).setMaxDocuments(10))
                        .getRowCount())
                .isEqualTo(3);
        assertThat(web.getRequestedPaths()).hasSize(56);
    }

    /** The container also describes each member, so every member takes a step in the container itself. */
    private long countContainerSteps(int memberCount) {
        web.putTurtle(
                "container",
                IntStream.range(0, memberCount)
                        .mapToObj(index ->
                                "<container> ldp:contains <m" + index + "> . <m" + index + "> :in <container> . ")
                        .collect(Collectors.joining("", " ".repeat(IndexedDocument.MIN_BODY_BYTES), "")));
        QueryHandle query = awaitEnd(
                startQuery(Simulation.createRequest("SELECT * { <container> ldp:contains ?m . ?m :text ?text }")
                        .setReachability(Reachability.ofPath("(ldp:contains|:in)*"))));
        assertThat(query.getRowCount()).isEqualTo(memberCount);
        return parseStepCount(query);
    }

    private QueryHandle startQuery(QueryRequest.Builder request) {
        return simulation.startQuery(request, simulation.createLog());
    }

    private QueryHandle awaitEnd(QueryHandle query) {
        simulation.awaitResult(query.getStopFuture());
        return query;
    }

    private static long parseStepCount(QueryHandle query) {
        return Long.parseLong(query.getExplanation().replaceFirst("(?s).* URLs, (\\d+) steps.*", "$1"));
    }

    private static String createLinks(String subject, String targetPrefix, int linkCount) {
        return IntStream.range(0, linkCount)
                .mapToObj(index -> "<" + targetPrefix + index + ">")
                .collect(Collectors.joining(", ", "<" + subject + "> :item ", " ."));
    }
}

package io.ltq.engine.demand;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.Reason;
import io.ltq.engine.execution.Caller;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.simulation.SimulatedScheduler;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.FetchResult;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.vocabulary.XSD;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The newest 20 posts of eight followees, each with a container that lists the times of 40 posts. */
class TopKTest {
    private static final int FOLLOWEE_COUNT = 8;
    private static final int POST_COUNT = 320;
    private static final int STALLED_MILLIS = 3_000;
    private static final String FEED = """
            SELECT ?post ?time ?text {
              <me> :follows ?friend . ?friend :outbox ?outbox . ?outbox ldp:contains ?post .
              ?post :modified ?time ; :text ?text . %s
            } ORDER BY DESC(?time) LIMIT 20""";

    private final DemandFixture fixture = new DemandFixture();
    private final SimulatedWeb web = fixture.getWeb();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void readsNewestPostsInAtMostSixtyRequests(int seed) {
        Random random = new Random(seed);
        createPods(index -> random.nextInt(FOLLOWEE_COUNT));
        web.setDelayMillis(path -> 20 + random.nextInt(380));

        QueryHandle query = fixture.runQuery(FEED.formatted(""), 20);

        assertThat(DemandFixture.listPaths(query)).hasSizeLessThanOrEqualTo(60);
        assertThat(DemandFixture.listSpeculativePaths(query))
                .hasSize(DemandFixture.listPaths(query).size() - 37);
    }

    @Test
    void readsFewPostsIfEachListingIsNewerThanAllBeforeIt() {
        createPods(index -> FOLLOWEE_COUNT - 1 - index / 40);
        web.setDelayMillis(path -> path.startsWith("outbox") ? 200 * (1 + path.charAt(6) - '0') : 10);

        assertThat(DemandFixture.listPaths(fixture.runQuery(FEED.formatted(""), 20)))
                .hasSizeLessThan(POST_COUNT / 2 - 40);
    }

    @Test
    void firstPreviewDoesNotWaitForSlowLeadersOfFirstListing() {
        createPods(index -> index % FOLLOWEE_COUNT);
        web.setDelayMillis(path -> path.matches("outbox[1-7]/|post(0|8|16)") ? 400 : 10);
        Simulation simulation = fixture.getSimulation();
        QueryHandle query =
                simulation.startQuery(DemandFixture.createRequest(FEED.formatted("")), simulation.createLog());

        simulation.getScheduler().runUntil(() -> query.getPreview() != null);

        assertThat(simulation.getScheduler().getElapsedMillis()).isEqualTo(4 * 10);
    }

    /** The first listing has the oldest posts. Its eight requests are open from 310 ms on, and would be recent until 910 ms. */
    @Test
    void settlesWithoutWaitingForSpeculativeRequests() {
        createPods(index -> index < 280 ? 1 + index % 7 : 0);
        Map<String, Integer> delaysByPath = Map.of("outbox0/", 290, "outbox7/", STALLED_MILLIS);
        web.setDelayMillis(path -> path.matches("post28\\d")
                ? STALLED_MILLIS
                : delaysByPath.getOrDefault(path, path.startsWith("outbox") ? 400 : 10));
        Simulation simulation = fixture.getSimulation();
        QueryHandle query =
                simulation.startQuery(DemandFixture.createRequest(FEED.formatted("")), simulation.createLog());

        simulation.getScheduler().runUntil(() -> query.getSettlement() != null);

        assertThat(simulation.getScheduler().getElapsedMillis()).isBetween(620L, 630L);
        assertThat(query.getPreview().rows()).hasSizeGreaterThanOrEqualTo(18);
    }

    /** The user's own listing has the oldest posts, and is one link closer to the seed than the others. */
    @Test
    void nextPageRequestsNothingThatReusedListingsDisplace() {
        createPods(index -> index < 280 ? 1 + index % 7 : 0);
        web.putTurtle(
                "me",
                IntStream.range(1, FOLLOWEE_COUNT)
                        .mapToObj("<me> :follows <friend%d> . "::formatted)
                        .collect(Collectors.joining("", "<me> :follows <me> ; :outbox <outbox0/> . ", "")));
        Simulation simulation = fixture.getSimulation();
        QueryHandle firstPage = simulation.runQuery(
                DemandFixture.createRequest(FEED.formatted("")).setRetainDocuments(true));
        web.getRequestedPaths().clear();
        String filter = "FILTER(?time NOT IN (%s))"
                .formatted(IntStream.concat(IntStream.range(0, 20), IntStream.range(280, 288))
                        .mapToObj(index -> "'%s'^^<%s>"
                                .formatted(Instant.ofEpochSecond(1_800_000_000L - index), XSD.dateTime.getURI()))
                        .collect(Collectors.joining(",")));

        simulation.finishQuery(simulation.startRefresh(
                DemandFixture.createRequest(FEED.formatted(filter)).setReuseSeconds(60),
                firstPage,
                Caller.ANONYMOUS,
                simulation.createLog()));

        assertThat(web.getRequestedPaths()).hasSizeBetween(1, 20).allMatch(path -> path.matches("post[23]\\d"));
    }

    @Test
    void replacesLeadersThatFailOrAreDenied() {
        createPods(index -> index % FOLLOWEE_COUNT);
        IntStream.range(0, 10).forEach(index -> web.putResponse("post" + index, new FetchResult.Denied(403)));
        web.putResponse("post10", new FetchResult.Missed(Reason.HTTP_ERROR, 500));

        QueryHandle query = fixture.runQuery(FEED.formatted(""), 20);

        assertThat(Simulation.getEnd(query).status()).isEqualTo(Completeness.PARTIAL);
        assertThat(DemandFixture.listPaths(query)).contains("post30").doesNotContain("post60");
    }

    @Test
    void growsBatchesForLeadersThatMissFilterWithoutWaitingForStalledOne() {
        createPods(index -> index % FOLLOWEE_COUNT);
        web.setDelayMillis(path -> path.matches("post\\d?1") ? STALLED_MILLIS : 100);

        long elapsedMillis = measureMillis(FEED.formatted("FILTER (STRENDS(?text, '0'))"));

        assertThat(fixture.runQuery(FEED.formatted("FILTER (STRENDS(?text, '0'))"), 20)
                        .getRowCount())
                .isEqualTo(20);
        assertThat(elapsedMillis).isLessThan(STALLED_MILLIS + 1_000);
    }

    @Test
    void speculativeRequestsNeitherDelayEndNorMakeItPartial() {
        createPods(index -> index < 20 ? 0 : 1 + index % (FOLLOWEE_COUNT - 1));
        web.setDelayMillis(
                path -> path.equals("outbox0/") ? 200 : path.matches("post([2-9]\\d|\\d{3})") ? STALLED_MILLIS : 10);

        QueryHandle query = fixture.runQuery(FEED.formatted(""), 20);

        assertThat(Simulation.getEnd(query).status()).isEqualTo(Completeness.COMPLETE);
        assertThat(Simulation.summarizeManifest(query)).containsEntry("post20", "limit_reached");
        assertThat(DemandFixture.listSpeculativePaths(query)).contains("post20");
        assertThat(measureMillis(FEED.formatted(""))).isLessThan(500);
    }

    @Test
    void fetchesReactionsOfLeadersOnly() {
        createPods(index -> index % FOLLOWEE_COUNT);
        String query = FEED.formatted("OPTIONAL { ?post :like ?like . ?like :by ?fan }")
                        .replace("?text {", "(COUNT(?fan) AS ?likeCount) {")
                        .replace("ORDER BY", "GROUP BY ?post ?time ORDER BY")
                + " OFFSET 5";

        assertThat(DemandFixture.listPaths(fixture.runQuery(query, 20)))
                .filteredOn(path -> path.startsWith("like"))
                .hasSize(25);
    }

    @Test
    void readsAllMembersThatTieWithThresholdOrCannotBeCompared() {
        web.putTurtle(
                "c/",
                "<c/> ldp:contains <a>, <b>, <c>, <d>, <e> . <a> :n 3 . <b> :n 2 . <c> :n 2.0 . <d> :n 1 . <e> :n 'x' .");
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :text 'Hello' ."));

        QueryHandle query = fixture.runQuery(
                "SELECT ?m { <c/> ldp:contains ?m . ?m :n ?n ; :text ?text } ORDER BY DESC(?n) ?m LIMIT 2", 2);

        assertThat(DemandFixture.listPaths(query)).contains("a", "b", "c", "e");
        assertThat(DemandFixture.listSpeculativePaths(query)).isSubsetOf("d");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'x'", "'2020-01-01T00:00:00Z'^^xsd:dateTime"})
    void reviewOfTimesEndsEarlyOnlyIfNoOtherKeyFollows(String lastKey) {
        web.putTurtle("c/", """
                @prefix xsd: <http://www.w3.org/2001/XMLSchema#> .
                <c/> ldp:contains <a>, <b>, <c>, <d>, <e> .
                <a> :n '2026-01-03T00:00:00Z'^^xsd:dateTime . <b> :n '2026-01-02T00:00:00Z'^^xsd:dateTime .
                <c> :n '2026-01-02T02:00:00+02:00'^^xsd:dateTime . <d> :n '2026-01-01T00:00:00'^^xsd:dateTime .
                <e> :n %s .""".formatted(lastKey));
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :text 'Hello' ."));

        QueryHandle query = fixture.runQuery(
                "SELECT ?m { <c/> ldp:contains ?m . ?m :n ?n ; :text ?text } ORDER BY DESC(?n) ?m LIMIT 2", 2);

        Set<String> demandedPaths = new HashSet<>(DemandFixture.listPaths(query));
        DemandFixture.listSpeculativePaths(query).forEach(demandedPaths::remove);
        assertThat(demandedPaths)
                .isEqualTo(lastKey.equals("'x'") ? Set.of("c/", "a", "b", "c", "e") : Set.of("c/", "a", "b", "c"));
    }

    @Test
    void aggregateSortKeyHasNoThreshold() {
        createPods(index -> index % FOLLOWEE_COUNT);

        QueryHandle query = fixture.runQuery(
                "SELECT ?friend (MIN(?time) AS ?first) { <me> :follows ?friend . ?friend :outbox/ldp:contains ?post . ?post :modified ?time ; :text ?text } GROUP BY ?friend ORDER BY ?first LIMIT 1",
                1);

        assertThat(DemandFixture.listPaths(query)).hasSize(1 + 2 * FOLLOWEE_COUNT + POST_COUNT);
    }

    @Test
    void listsEveryMemberAsSkippedIfDeadlineLeavesNoThreshold() {
        createPods(index -> index % FOLLOWEE_COUNT);
        web.setDelayMillis(path -> path.startsWith("post") ? STALLED_MILLIS : 10);

        QueryHandle query = fixture.getSimulation()
                .runQuery(DemandFixture.createRequest(FEED.formatted("")).setTimeoutMs(1_000));

        assertThat(Simulation.getEnd(query).reasons()).containsExactly(Map.entry(Reason.DEADLINE, POST_COUNT));
    }

    /** Post 0 is the newest. */
    private void createPods(IntUnaryOperator authorOfPost) {
        String[] listings = new String[FOLLOWEE_COUNT];
        Arrays.fill(listings, "");
        for (int index = 0; index < POST_COUNT; index++) {
            int author = authorOfPost.applyAsInt(index);
            listings[author] += "<outbox%d/> ldp:contains <post%d> . <post%2$d> :modified '%s'^^<%s> . "
                    .formatted(author, index, Instant.ofEpochSecond(1_800_000_000L - index), XSD.dateTime.getURI());
            web.putTurtle("post" + index, "<post%d> :text 'Post %1$d' ; :like <like%1$d> .".formatted(index));
            web.putTurtle("like" + index, "<like%d> :by <me> .".formatted(index));
        }
        web.putTurtle(
                "me",
                IntStream.range(0, FOLLOWEE_COUNT)
                        .mapToObj("<me> :follows <friend%d> . "::formatted)
                        .collect(Collectors.joining()));
        for (int author = 0; author < FOLLOWEE_COUNT; author++) {
            web.putTurtle("friend" + author, "<friend%d> :outbox <outbox%1$d/> .".formatted(author));
            web.putTurtle("outbox" + author + "/", listings[author]);
        }
    }

    /** Returns simulated time. */
    private long measureMillis(String query) {
        SimulatedScheduler scheduler = fixture.getSimulation().getScheduler();
        long startMillis = scheduler.getElapsedMillis();
        fixture.getSimulation().runQuery(DemandFixture.createRequest(query));
        return scheduler.getElapsedMillis() - startMillis;
    }
}

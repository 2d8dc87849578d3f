package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedScheduler;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingTest {
    private static final int FRIEND_COUNT = 600;
    private static final int SEED_DELAY_MILLIS = 1_000;

    private final Simulation simulation = new Simulation();
    private final SimulatedWeb web = simulation.getWeb();
    private final SimulatedScheduler scheduler = simulation.getScheduler();
    private final SimulatedLog log = simulation.createLog();

    @Test
    void delaysNeitherFirstRowNorEndAndBoundsOtherDelays() {
        int firstNamedFriend = 100;
        web.putTurtle("me", repeatTemplate("<me> :follows <%d> .", FRIEND_COUNT));
        for (int friend = 0; friend < FRIEND_COUNT; friend++) {
            web.putTurtle(Integer.toString(friend), friend < firstNamedFriend ? "" : "<" + friend + "> :name 'Name' .");
        }
        web.setDelayMillis(path -> path.equals("me") ? SEED_DELAY_MILLIS : Integer.parseInt(path));
        log.setLatencyMillis(0);
        QueryHandle query =
                simulation.startQuery(Simulation.createRequest("SELECT * { <me> :follows ?f . ?f :name ?name }"), log);

        scheduler.runUntil(() -> query.getRowCount() > 0);
        assertThat(scheduler.getElapsedMillis()).isEqualTo(SEED_DELAY_MILLIS + firstNamedFriend);
        for (int friend = firstNamedFriend; friend < FRIEND_COUNT; friend++) {
            int offset = friend - firstNamedFriend;
            scheduler.runUntil(() -> query.getRowCount() > offset);
            assertThat(scheduler.getElapsedMillis() - SEED_DELAY_MILLIS - friend)
                    .isLessThanOrEqualTo(35);
        }
        simulation.finishQuery(query);
        assertThat(scheduler.getElapsedMillis()).isEqualTo(SEED_DELAY_MILLIS + FRIEND_COUNT - 1);
        assertThat(log.getRecords()).hasSizeLessThan(25);
    }

    @Test
    void batchesForegroundResponsesAfterFirstRow() {
        web.putTurtle("me", repeatTemplate("<me> :follows <%d> .", FRIEND_COUNT));
        web.setGenerator(path -> SimulatedWeb.createTurtle(path.equals("0") ? "<0> :name 'Name' ." : ""));
        web.setDelayMillis(path -> path.equals("me") ? 2_000 : Integer.parseInt(path));
        simulation.startQuery(Simulation.createRequest("SELECT * { <me> :follows ?f . ?f :name ?name }"), log);
        scheduler.advanceMillis(2_100 - scheduler.getElapsedMillis());

        Set<Long> readCounts = new HashSet<>();
        for (long arrivedCount = 101; arrivedCount < 501; arrivedCount++) {
            long readCount = simulation.getEngine().getStatistics().getDocumentsRead();
            assertThat(readCount).isGreaterThanOrEqualTo(arrivedCount - 34);
            readCounts.add(readCount);
            scheduler.advanceMillis(1);
        }

        assertThat(readCounts).hasSizeBetween(12, 13);
    }

    @Test
    void readsResponsesOfConcurrentQueriesOnTheSameTicks() {
        web.putTurtle("me", repeatTemplate("<me> :follows <%d> .", FRIEND_COUNT));
        web.setGenerator(path -> SimulatedWeb.createTurtle(path.equals("0") ? "<0> :name 'Name' ." : ""));
        web.setDelayMillis(path -> path.equals("me") ? 2_000 : Integer.parseInt(path));
        for (int index = 0; index < 5; index++) {
            simulation.startQuery(
                    Simulation.createRequest("SELECT * { <me> :follows ?f . ?f :name ?name }"), simulation.createLog());
        }

        scheduler.advanceMillis(2_100 - scheduler.getElapsedMillis());
        Set<Long> readCounts = sampleReadCounts(400);

        assertThat(readCounts).hasSizeBetween(12, 13);
    }

    @ParameterizedTest
    @CsvSource({"1, 40, 40", "5, 12, 13"})
    void readsStragglersOnTicksOnlyIfQueriesShareTheThread(int queryCount, int minReadCounts, int maxReadCounts) {
        web.putTurtle("me", repeatTemplate("<me> :follows <%d> .", 60));
        web.setGenerator(path -> SimulatedWeb.createTurtle(path.equals("0") ? "<0> :name 'Name' ." : ""));
        web.setDelayMillis(path -> path.equals("me") ? 2_000 : 10 * Integer.parseInt(path));
        List<QueryHandle> queries = startQueries("SELECT * { <me> :follows ?f . ?f :name ?name }", queryCount);
        scheduler.advanceMillis(2_101 - scheduler.getElapsedMillis());

        assertThat(sampleReadCounts(399)).hasSizeBetween(minReadCounts, maxReadCounts);
        scheduler.runUntil(() -> queries.stream().allMatch(query -> query.getTerminalEvent() != null));
        assertThat(scheduler.getElapsedMillis()).isEqualTo(2_000 + 590);
    }

    @Test
    void delaysNoStepOfAChainBesideStragglersAndOtherQueries() {
        web.putTurtle("me", "<me> :name 'Me' ; :next <0> . " + repeatTemplate("<me> :next <slow/%d> .", 20));
        web.setGenerator(path -> SimulatedWeb.createTurtle(
                path.startsWith("slow/") || path.equals("50")
                        ? "<%s> :name 'Name' .".formatted(path)
                        : "<%s> :next <%d> .".formatted(path, Integer.parseInt(path) + 1)));
        web.setDelayMillis(path -> path.equals("me") || path.startsWith("slow/") ? 2_000 : 10);
        List<QueryHandle> queries = startQueries("SELECT * { <me> :next*/:name ?name }", 3);

        scheduler.runUntil(() -> queries.stream().allMatch(query -> query.getRowCount() == 2));

        assertThat(scheduler.getElapsedMillis()).isEqualTo(2_000 + 51 * 10);
    }

    @Test
    void commitsPendingRowsOnceTheOldestOutstandingAppendCompletes() {
        web.putTurtle("me", repeatTemplate("<me> :follows <%d> .", 18));
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :name 'Name' ."));
        web.setDelayMillis(path -> path.equals("me") ? 2_000 : path.equals("17") ? 2_900 : 50 * Integer.parseInt(path));
        log.setLatencyMillis(1_000);
        QueryHandle query =
                simulation.startQuery(Simulation.createRequest("SELECT * { <me> :follows ?f . ?f :name ?name }"), log);

        scheduler.runUntil(() -> query.getRowCount() == 17);

        assertThat(scheduler.getElapsedMillis()).isEqualTo(2_000 + 1_000 + 1_000);
    }

    @ParameterizedTest
    @CsvSource({"*, 3, '[2]'", "(COUNT(*) AS ?count), 3, []", "(COUNT(*) AS ?count), 1000, '[1]'"})
    void expeditesOnlyTheAppendsThatTheFirstResultWaitsFor(
            String projection, int latencyMillis, String expectedCounts) {
        web.putTurtle("me", repeatTemplate("<me> :follows <%d> .", 4));
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :name 'Name' ."));
        web.setDelayMillis(path -> path.equals("me") ? 100 : 100 * Integer.parseInt(path));
        log.setLatencyMillis(latencyMillis);

        simulation.finishQuery(simulation.startQuery(
                Simulation.createRequest("SELECT " + projection + " { <me> :follows ?f . ?f :name ?name }"), log));

        assertThat(log.getExpeditedAppendCounts()).hasToString(expectedCounts);
    }

    @Test
    void batchesBackgroundResponsesAndReadsThemAtTheDeadline() {
        web.putTurtle("me", repeatTemplate("<me> :follows <%d> .", FRIEND_COUNT));
        web.setGenerator(path -> SimulatedWeb.createTurtle(
                "<%s> :name '%s'; :like <like/%s> .".formatted(path, path.equals("0") ? "Match" : "Other", path)));
        // The last like that arrives does so 1 ms before the deadline, in the middle of a batch interval.
        web.setDelayMillis(path -> path.startsWith("like/") ? 2_000 + Integer.parseInt(path.substring(5)) : 500);
        QueryHandle query = simulation.startQuery(
                Simulation.createRequest("SELECT * { <me> :follows ?f . ?f :name ?name FILTER(?name = 'Match') "
                                + "OPTIONAL { ?f :like ?like . ?like :name ?likeName } }")
                        .setTimeoutMs(3_451),
                log);
        scheduler.advanceMillis(3_000 - scheduler.getElapsedMillis());

        Set<Long> readCounts = sampleReadCounts(400);

        assertThat(readCounts).hasSizeBetween(4, 6);
        assertThat(Simulation.summarizeManifest(simulation.finishQuery(query)))
                .containsEntry("like/450", "read")
                .containsEntry("like/452", "deadline");
    }

    @Test
    void appendsRowsBeforeEarlierRowsAreDurable() {
        web.putTurtle("me", "<me> :follows <friend>, <slow> ; :name 'Me' .");
        web.putTurtle("friend", "<friend> :name 'Friend' .");
        web.setDelayMillis(path -> path.equals("slow") ? 1_000 : 10);
        log.setLatencyMillis(100);
        QueryHandle query =
                simulation.startQuery(Simulation.createRequest("SELECT * { <me> :follows?/:name ?name }"), log);

        scheduler.runUntil(() -> query.getRowCount() == 2);

        assertThat(scheduler.getElapsedMillis()).isEqualTo(10 + 10 + 100);
    }

    @Test
    void fetchesAndAppendsFirstRowBeforeRequestIsDurable() {
        web.putTurtle("me", "<me> :follows <slow> ; :name 'Name' .");
        web.setDelayMillis(path -> path.equals("me") ? 10 : 1_000);
        log.setLatencyMillis(100);
        QueryHandle query =
                simulation.startQuery(Simulation.createRequest("SELECT * { <me> :follows?/:name ?name }"), log);

        scheduler.runUntil(() -> query.getRowCount() > 0);

        assertThat(scheduler.getElapsedMillis()).isEqualTo(10 + 100);
    }

    @Test
    void delaysFirstPreviewByNoMoreThanPauseOfThread() {
        for (int readingCount = 0; readingCount < 50; readingCount++) {
            Simulation paused = new Simulation();
            paused.getWeb().putTurtle("me", "<me> :follows <fast>, <slow> .");
            paused.getWeb().putTurtle("fast", "<fast> :name 'Name' .");
            paused.getWeb().setDelayMillis(path -> path.equals("slow") ? 5_000 : 10);
            paused.getScheduler().schedulePause(readingCount, 100);

            QueryHandle query = paused.startQuery(
                    Simulation.createRequest("SELECT * { <me> :follows/:name ?name } ORDER BY ?name LIMIT 5"),
                    paused.createLog());
            paused.getScheduler().runUntil(() -> query.getPreview() != null);

            assertThat(paused.getScheduler().getElapsedMillis())
                    .as("pause after %d clock readings", readingCount)
                    .isLessThanOrEqualTo(10 + 10 + 100);
        }
    }

    @Test
    void resumesFromPinThatWasEncodedOverSeveralSlices() {
        // The pin and the index on ?tag both exceed the work that one call may do.
        web.putTurtle("me", repeatTemplate("<me> :tag 'tag%d' .", 48_000) + "<me> :follows <fast>, <slow> .");
        web.putTurtle("fast", "<fast> :likes 'tag0' .");
        web.putTurtle("slow", "<slow> :likes 'tag47999' .");
        web.setDelayMillis(path -> path.equals("slow") ? 2_000 : 10);
        QueryHandle query = simulation.startQuery(
                Simulation.createRequest("SELECT * { <me> :follows ?f . ?f :likes ?tag . <me> :tag ?tag }"), log);
        scheduler.runUntil(() -> query.getRowCount() == 1);
        query.abandonQuery();
        simulation.awaitResult(query.getStopFuture());

        QueryHandle resumed = simulation.finishQuery(simulation.resumeQuery(log.createSuccessor()));
        assertThat(resumed.getRowCount()).isEqualTo(2);
        assertThat(web.getRequestedPaths()).containsOnlyOnce("me");
    }

    /** Starts queries at the same time, on logs without latency. */
    private List<QueryHandle> startQueries(String query, int count) {
        List<QueryHandle> queries = new ArrayList<>();
        while (queries.size() < count) {
            SimulatedLog immediateLog = simulation.createLog();
            immediateLog.setLatencyMillis(0);
            queries.add(simulation.startQuery(Simulation.createRequest(query), immediateLog));
        }
        return queries;
    }

    private static String repeatTemplate(String template, int count) {
        return IntStream.range(0, count).mapToObj(template::formatted).collect(Collectors.joining());
    }

    /** Advances the clock by {@code durationMillis}, and returns the distinct counts of documents read meanwhile. */
    private Set<Long> sampleReadCounts(int durationMillis) {
        Set<Long> readCounts = new HashSet<>();
        for (int millis = 0; millis < durationMillis; millis++) {
            readCounts.add(simulation.getEngine().getStatistics().getDocumentsRead());
            scheduler.advanceMillis(1);
        }
        return readCounts;
    }
}

package io.ltq.engine.execution;

import static io.ltq.engine.simulation.SimulatedWeb.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ManifestEntry;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.engine.simulation.RandomScenario;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.Simulation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Random chains of queries by three callers, with takeovers. The web edits a document, or revokes access to it, at every
 * request, so a wrongly reused version differs from any that the query may have.
 */
class RandomizedRefreshTest {
    private static final int CHAIN_LENGTH = 8;
    private static final List<Caller> CALLERS = List.of(
            new Caller("alice", null, "alice in one client"),
            new Caller("alice", null, "alice in another client"),
            new Caller("bob", null, "bob"));

    private record EndedQuery(QueryHandle query, Caller caller, Map<String, ManifestEntry> entriesByUrl) {}

    private int reusedCount;
    private int reusedAfterTakeoverCount;

    @Test
    void reusesOnlyWhatTheContractAllows() {
        int firstSeed = Integer.getInteger("ltq.firstSeed", 0);
        for (int seed = firstSeed; seed < firstSeed + Integer.getInteger("ltq.seedCount", 100); seed++) {
            try {
                new Chain(seed).runQueries();
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
        if (firstSeed == 0) {
            assertThat(reusedCount).isGreaterThan(500);
            assertThat(reusedAfterTakeoverCount).isGreaterThan(10);
        }
    }

    private final class Chain {
        private final Random random;
        private final RandomScenario scenario;
        private final Simulation simulation;
        private final List<EndedQuery> endedQueries = new ArrayList<>();

        Chain(int seed) {
            random = new Random(seed);
            scenario = new RandomScenario(seed);
            simulation = scenario.getSimulation();
        }

        void runQueries() {
            QueryRequest template = scenario.getRequest().build();
            for (int index = 0; index < CHAIN_LENGTH; index++) {
                QueryRequest request = random.nextInt(4) == 0
                        ? new RandomScenario(random.nextInt()).getRequest().build()
                        : template;
                runQuery("query-" + index, request.toBuilder());
                simulation.getScheduler().advanceMillis(random.nextInt(1_500));
            }
            endedQueries.forEach(ended -> ended.query().releaseDocuments());
            assertThat(simulation.getEngine().getStatistics().getRetainedDocumentBytes())
                    .isZero();
        }

        private void runQuery(String id, QueryRequest.Builder request) {
            Caller caller = CALLERS.get(random.nextInt(4) == 0 ? random.nextInt(CALLERS.size()) : 0);
            EndedQuery previous = endedQueries.isEmpty()
                    ? null
                    : endedQueries.get(Math.max(0, endedQueries.size() - 1 - random.nextInt(2)));
            request.setRetainDocuments(random.nextInt(8) > 0)
                    .setChanged(drawUrls(3))
                    .setPrefetch(drawUrls(8));
            if (previous != null) {
                request.setPrevious(previous.query().getAccepted().id()).setReuseSeconds(random.nextInt(5));
            }
            simulation.getWeb().getUncachedPaths().clear();
            long acceptedAtMillis = simulation.getScheduler().getEpochMillis();
            QueryEngine engine = simulation.getEngine();
            SimulatedLog log = simulation.createLog();
            if (random.nextInt(3) == 0) {
                log.setCrash(1 + random.nextInt(3), random.nextBoolean());
            }
            QueryHandle query = simulation.awaitResult(engine.startQuery(
                    engine.prepareQuery(request.build()), id, caller, log, previous == null ? null : previous.query()));
            simulation.awaitResult(query.getStopFuture());
            List<QueryEvent.Row> publishedRows = Simulation.listRows(query);
            boolean isTakenOver = query.isAbandoned();
            if (isTakenOver) {
                query = simulation.awaitResult(engine.resumeQuery(log.getRecords(), caller, log.createSuccessor()));
            }
            simulation.finishQuery(query);
            assertThat(Simulation.listRows(query).subList(0, publishedRows.size()))
                    .isEqualTo(publishedRows);

            Map<String, ManifestEntry> entriesByUrl = new HashMap<>();
            query.iterateManifest().forEachRemaining(entry -> entriesByUrl.put(entry.url(), entry));
            EndedQuery ended = new EndedQuery(query, caller, entriesByUrl);
            int entryCount = verifyReuse(ended, previous, acceptedAtMillis);
            reusedCount += entryCount;
            reusedAfterTakeoverCount += isTakenOver ? entryCount : 0;
            endedQueries.add(ended);
        }

        /** Returns the number of reused entries. */
        private int verifyReuse(EndedQuery ended, EndedQuery previous, long acceptedAtMillis) {
            QueryRequest request = ended.query().getRequest();
            boolean mayUsePrevious = previous != null && previous.caller().equals(ended.caller());
            int entryCount = 0;
            for (ManifestEntry entry : ended.entriesByUrl().values()) {
                long fetchedAtMillis = entry.fetchedAt() == null
                        ? acceptedAtMillis
                        : Instant.parse(entry.fetchedAt()).toEpochMilli();
                boolean isChanged = request.changed().contains(entry.url());
                if (entry.reused() == null) {
                    assertThat(fetchedAtMillis).isGreaterThanOrEqualTo(acceptedAtMillis);
                    if (isChanged && entry.reason() == null) {
                        assertThat(simulation.getWeb().getUncachedPaths())
                                .contains(entry.url().replace(ORIGIN, ""));
                    }
                    continue;
                }
                entryCount++;
                assertThat(mayUsePrevious && previous.query().getRequest().retainDocuments() && !isChanged)
                        .as("may reuse %s", entry)
                        .isTrue();
                assertThat(acceptedAtMillis - fetchedAtMillis).isLessThanOrEqualTo(1_000L * request.reuseSeconds());
                ManifestEntry original = previous.entriesByUrl().get(entry.url());
                assertThat(entry)
                        .usingRecursiveComparison()
                        .comparingOnlyFields("outcome", "sha256", "access", "location", "httpStatus", "reason")
                        .isEqualTo(original);
                assertThat(original.fetchedAt()).isIn(null, entry.fetchedAt());
            }
            assertThat(ended.query().getAccepted().previousUsed()).isEqualTo(previous == null ? null : mayUsePrevious);
            assertThat(Simulation.getEnd(ended.query()).reusedCount()).isEqualTo(previous == null ? null : entryCount);
            return entryCount;
        }

        private List<String> drawUrls(int countBound) {
            return IntStream.range(0, random.nextInt(countBound))
                    .mapToObj(index -> ORIGIN + "d" + random.nextInt(16))
                    .toList();
        }
    }
}

package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.QueryEvent;
import io.ltq.api.Reason;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.verify.QueryVerifier;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.OpenLoopLoad;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.UserQuery;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Far more queries read one pod than it may receive requests. */
@Tag("slow")
class HotPodTest {
    /** At 1,000 queries per second, a round is twice the burst that admission accepts at any rate limit. */
    private static final int ROUND_SECONDS = 12;

    /** Offsets the variance of Poisson arrivals and the delay of the last acceptance. */
    private static final double OFFERED_RATE_FACTOR = 1.1;

    /** Fetching every manifest and replay would triple the clients' requests. */
    private static final int SAMPLE_INTERVAL = 10;

    private static final int CELEBRITY_POST_COUNT = 5;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sharesAPublicCelebrityBetweenAllQueries(boolean hasCacheHeaders) throws Exception {
        WorldSettings world = hasCacheHeaders
                ? FaultRun.WORLD
                : WorldSettings.of(Variant.HEALTHY, Variant.LIVE_EDITS, Variant.UNCACHED_CELEBRITY);
        try (Deployment deployment = Deployment.start(directory, 3, world)) {
            // Unlike the rounds below, these verify the manifest and the replay of every query.
            PromiseAssertions.assertComplete(runVerifiedQueries(deployment, 120, 1_000));
            PromiseAssertions.assertComplete(runVerifiedQueries(deployment, 1_000, 3_000));
            assertServedWithoutRefusal(runRound(deployment, 120), 120);
            // The only round that may be refused in part: it brings the JVMs from 120 queries per second to 1,000.
            runRound(deployment, 1_000);
            assertServedWithoutRefusal(runRound(deployment, 400), 400);
            assertServedWithoutRefusal(runRound(deployment, 1_000), 1_000);
        }
    }

    @Test
    void labelsAnonymousCopiesOfACelebrityOnAnUndeclaredOrigin() throws Exception {
        try (Deployment deployment = Deployment.startWithUndeclaredOrigins(directory, 3, FaultRun.WORLD)) {
            // The verifier requires anonymous_copy and a partial label wherever a user got an anonymous response.
            runVerifiedQueries(deployment, 120, 1_000);
            List<QueryRecord> records =
                    offerCelebrityQueries(deployment, OFFERED_RATE_FACTOR * 120, ROUND_SECONDS * 120, 1);

            PromiseAssertions.assertPromisesKept(deployment, records);
            assertServedWithoutRefusal(records, 120);
            assertThat(sumReasons(records)).containsOnlyKeys(Reason.ANONYMOUS_COPY);
            assertThat(records.stream().map(record -> record.rowMillis().length).distinct())
                    .as("the row counts")
                    .containsExactly(CELEBRITY_POST_COUNT);
        }
    }

    @Test
    void shedsTheDemandThatAPrivateCelebrityCannotServe() throws Exception {
        try (Deployment deployment =
                Deployment.start(directory, 3, WorldSettings.of(Variant.HEALTHY, Variant.PRIVATE_CELEBRITY))) {
            List<QueryRecord> records = runVerifiedQueries(deployment, 30, 600);

            SimulatorReport.WatchedPod celebrity =
                    deployment.simulator().getReport().watchedPods().get(World.CELEBRITY_POD);
            assertThat(sumReasons(records)).containsOnlyKeys(Reason.POD_RATE_LIMIT);
            assertThat(celebrity.maxWindowCount()).isBetween(7, 10);
            // Serving whole queries in their order of arrival would give five requests to each user served.
            assertThat((double) celebrity.requestCount()
                            / celebrity.requestsByUser().size())
                    .as("requests per user served")
                    .isLessThan(2);
            LongSummaryStatistics arrivalMillis = records.stream()
                    .mapToLong(record -> record.submission().scheduledEpochMillis())
                    .summaryStatistics();
            assertThat(1_000.0 * celebrity.requestCount() / (arrivalMillis.getMax() - arrivalMillis.getMin()))
                    .as("requests per second of demand")
                    .isGreaterThanOrEqualTo(7);
            assertThat(records.stream().filter(HotPodTest::endedBeforeDeadline).count())
                    .as("the queries that ended before their deadline")
                    .isGreaterThan(records.size() / 2);
        }
    }

    /** Asserts that every accepted query reads the celebrity, and returns the refused ones too. */
    private static List<QueryRecord> runRound(Deployment deployment, int minRate) throws Exception {
        List<QueryRecord> records = offerCelebrityQueries(
                deployment, OFFERED_RATE_FACTOR * minRate, ROUND_SECONDS * minRate, SAMPLE_INTERVAL);
        List<QueryRecord> accepted = PromiseAssertions.requireAcceptedQueries(records);
        accepted.forEach(HotPodTest::assertCelebrityRead);
        QueryVerifier verifier = new QueryVerifier(deployment.simulator().getContent());
        assertThat(accepted.stream()
                        .filter(record -> record.manifest() == null)
                        .flatMap(record -> verifier.verifyQuery(record).stream()))
                .as("the violations of the unsampled queries")
                .isEmpty();
        PromiseAssertions.assertPromisesKept(
                deployment,
                accepted.stream().filter(record -> record.manifest() != null).toList());
        return records;
    }

    /** A round is judged once and never repeated, so a single refusal fails the test. */
    private static void assertServedWithoutRefusal(List<QueryRecord> records, int minRate) {
        assertThat(records.stream().filter(QueryRecord::wasRefusedAsBusy).count())
                .as("the queries refused among %d at %d per second", records.size(), minRate)
                .isZero();
        long lastAcceptanceMillis = records.stream()
                .mapToLong(record -> record.submission().scheduledEpochMillis()
                        + record.events().get(0).millis())
                .max()
                .orElseThrow();
        long elapsedMillis = lastAcceptanceMillis - records.get(0).submission().scheduledEpochMillis();
        assertThat(1_000.0 * records.size() / (double) elapsedMillis)
                .as("the queries accepted per second")
                .isGreaterThanOrEqualTo(minRate);
    }

    private static Map<Reason, Integer> sumReasons(List<QueryRecord> records) {
        Map<Reason, Integer> reasonCounts = new EnumMap<>(Reason.class);
        records.forEach(record -> PromiseAssertions.getEnd(record)
                .reasons()
                .forEach((reason, count) -> reasonCounts.merge(reason, count, Integer::sum)));
        return reasonCounts;
    }

    private static void assertCelebrityRead(QueryRecord record) {
        assertThat(record.failure()).as("the client's failure").isNull();
        QueryEvent.End end = PromiseAssertions.getEnd(record);
        assertThat(end.status()).as("the status in %s", end).isEqualTo(Completeness.COMPLETE);
        assertThat(record.rowMillis()).as("the rows received").hasSize(CELEBRITY_POST_COUNT);
    }

    private static boolean endedBeforeDeadline(QueryRecord record) {
        return record.findMillis(QueryEvent.End.class::isInstance).orElseThrow()
                < record.submission().request().timeoutMs();
    }

    private static List<QueryRecord> runVerifiedQueries(Deployment deployment, double rate, int queryCount)
            throws Exception {
        return PromiseAssertions.assertPromisesKept(
                deployment, offerCelebrityQueries(deployment, rate, queryCount, /* sampleInterval= */ 1));
    }

    private static List<QueryRecord> offerCelebrityQueries(
            Deployment deployment, double rate, int queryCount, int sampleInterval) throws Exception {
        RandomGenerator viewerRandom = new SplittableRandom(OpenLoopLoad.SEED);
        List<UserQuery> queries = Stream.generate(
                        () -> UserQuery.sampleQuery(deployment.getWorld(), QueryShape.CELEBRITY, viewerRandom))
                .limit(1_000)
                .toList();
        try (OpenLoopLoad load = new OpenLoopLoad(
                deployment, rate, sampleInterval, random -> queries.get(random.nextInt(queries.size())))) {
            load.waitForArrivals(queryCount);
            return load.finishQueries();
        }
    }
}

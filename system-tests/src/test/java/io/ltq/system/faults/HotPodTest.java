package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryEvent;
import io.ltq.api.Reason;
import io.ltq.bench.record.QueryRecord;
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
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sharesAPublicCelebrityBetweenAllQueries(boolean hasCacheHeaders) throws Exception {
        WorldSettings world = hasCacheHeaders
                ? FaultRun.WORLD
                : WorldSettings.of(Variant.HEALTHY, Variant.LIVE_EDITS, Variant.UNCACHED_CELEBRITY);
        try (Deployment deployment = Deployment.start(directory, 3, world)) {
            PromiseAssertions.assertComplete(offerCelebrityQueries(deployment, 120, 1_000));
            PromiseAssertions.assertComplete(offerCelebrityQueries(deployment, 1_000, 3_000));
        }
    }

    @Test
    void shedsTheDemandThatAPrivateCelebrityCannotServe() throws Exception {
        try (Deployment deployment =
                Deployment.start(directory, 3, WorldSettings.of(Variant.HEALTHY, Variant.PRIVATE_CELEBRITY))) {
            List<QueryRecord> records = offerCelebrityQueries(deployment, 30, 600);

            Map<Reason, Integer> reasonCounts = new EnumMap<>(Reason.class);
            records.forEach(record -> PromiseAssertions.getEnd(record)
                    .reasons()
                    .forEach((reason, count) -> reasonCounts.merge(reason, count, Integer::sum)));
            SimulatorReport.WatchedPod celebrity =
                    deployment.simulator().getReport().watchedPods().get(World.CELEBRITY_POD);
            assertThat(reasonCounts).containsOnlyKeys(Reason.POD_RATE_LIMIT);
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

    private static boolean endedBeforeDeadline(QueryRecord record) {
        return record.findMillis(QueryEvent.End.class::isInstance).orElseThrow()
                < record.submission().request().timeoutMs();
    }

    private static List<QueryRecord> offerCelebrityQueries(Deployment deployment, double rate, int queryCount)
            throws Exception {
        RandomGenerator viewerRandom = new SplittableRandom(OpenLoopLoad.SEED);
        List<UserQuery> queries = Stream.generate(
                        () -> UserQuery.sampleQuery(deployment.getWorld(), QueryShape.CELEBRITY, viewerRandom))
                .limit(1_000)
                .toList();
        try (OpenLoopLoad load =
                new OpenLoopLoad(deployment, rate, random -> queries.get(random.nextInt(queries.size())))) {
            load.waitForArrivals(queryCount);
            return PromiseAssertions.assertPromisesKept(deployment, load.finishQueries());
        }
    }
}

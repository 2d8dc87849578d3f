package io.ltq.simulator.world;

import static io.ltq.simulator.world.HomepageSample.NOW_MILLIS;
import static io.ltq.simulator.world.HomepageSample.createWorld;
import static io.ltq.simulator.world.HomepageSample.sampleHomepages;
import static io.ltq.simulator.world.HomepageSample.sampleQueries;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.content.Response;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Measures the world against each row of the table in docs/development/simulator.md, and prints the measurements. */
class ReferenceWorkloadTest {
    private static final World WORLD = createWorld();
    private static final List<HomepageSample> HOMEPAGES =
            sampleHomepages(WORLD, 20).toList();
    private static final List<WorkloadQuery> QUERIES =
            sampleQueries(WORLD, 20_000).toList();

    static List<WorldSettings> listFullSizeWorlds() {
        return List.of(
                WorldSettings.of(),
                WorldSettings.of(Variant.HEALTHY),
                WorldSettings.of(Variant.ALL_PRIVATE),
                WorldSettings.of(Variant.LIVE_EDITS).withSeed(2).withPodCount(50_000));
    }

    @ParameterizedTest
    @MethodSource("listFullSizeWorlds")
    void homepagesHaveTheSpecifiedSizeAndAccess(WorldSettings settings) {
        System.out.println(settings);
        List<HomepageSample> samples =
                sampleHomepages(new World(settings, HomepageSample.LAYOUT), 400).toList();
        LongSummaryStatistics reads = assertRange(
                "documents read",
                samples.stream()
                        .mapToLong(sample -> sample.streamReadDocuments().count()),
                3_000,
                20_000);
        LongSummaryStatistics links = assertRange(
                "documents reached",
                samples.stream().mapToLong(sample -> sample.documents().size()),
                3_000,
                20_000);
        assertRange(
                "pods",
                samples.stream()
                        .mapToLong(sample -> sample.documents()
                                .longStream()
                                .map(PodContent::getPod)
                                .distinct()
                                .count()),
                500,
                5_000);
        assertBetween("mean documents read", reads.getAverage(), 8_000, 10_500);
        long privateReadCount = samples.stream()
                .mapToLong(sample -> sample.streamReadDocuments()
                        .filter(document -> !sample.isShareable(document))
                        .count())
                .sum();
        assertBetween("private share", (double) privateReadCount / (double) reads.getSum(), 0.5, 1);
        assertBetween("denied share", countLinks(samples, 403) / (double) links.getSum(), 0.029, 0.032);
        assertBetween("dangling share", countLinks(samples, 404) / (double) links.getSum(), 0.0095, 0.011);
        assertBetween("redirected share", countLinks(samples, 301) / (double) links.getSum(), 0.0095, 0.011);
    }

    @Test
    void podsHave200To400Documents() {
        LongStream memberCounts = IntStream.range(0, 2_000)
                .map(index -> index * 1_000)
                .mapToLong(pod -> {
                    String container = decodeBody(
                            WORLD.getResponse(DocumentKind.ROOT_CONTAINER.createKey(pod, 0), pod, NOW_MILLIS));
                    return container
                            .substring(container.indexOf("ldp:contains"))
                            .chars()
                            .filter(character -> character == '<')
                            .count();
                });
        assertRange("documents per pod", memberCounts, 200, 400);
    }

    @Test
    void documentsHaveTheSpecifiedSizesAndCacheHeaders() {
        List<Response> responses = HOMEPAGES.stream()
                .limit(5)
                .flatMap(sample -> sample.streamReadDocuments()
                        .filter(document -> document != World.HUB_PROFILE)
                        .mapToObj(document -> WORLD.getResponse(document, sample.viewer(), NOW_MILLIS)))
                .toList();
        assertRange("document bytes", responses.stream().mapToLong(Response::getBodyLength), 512, 2_048);
        assertShare(
                "viewer-dependent",
                responses,
                response -> World.findCanaryViewer(decodeBody(response)).isPresent(),
                0.01,
                0.05);
        List<String> directives = responses.stream()
                .filter(Response::isPublic)
                .map(response -> Objects.toString(response.getCacheControl(), ""))
                .toList();
        assertThat(directives).contains("", "no-cache");
        assertShare("uncacheable", directives, directive -> !directive.startsWith("max-age="), 0.32, 0.35);
        assertRange(
                "max-age",
                directives.stream()
                        .filter(directive -> directive.startsWith("max-age="))
                        .mapToLong(directive -> Long.parseLong(directive.substring("max-age=".length()))),
                5,
                60);
    }

    @Test
    void queriesHaveTheSpecifiedMix() {
        assertShare("ordered", QUERIES, query -> query.shape() == QueryShape.ORDERED, 0.49, 0.51);
        assertShare("unordered", QUERIES, query -> query.shape() == QueryShape.UNORDERED, 0.24, 0.26);
        assertShare("top 20", QUERIES, query -> query.shape() == QueryShape.TOP_20, 0.24, 0.26);
    }

    @Test
    void viewersAreSkewedWithoutSaturatingTheirOwnPods() {
        long busiestViewerCount =
                QUERIES.stream().collect(groupingBy(WorkloadQuery::viewer, counting())).values().stream()
                        .reduce(0L, Math::max);
        // Uniform viewers would give at most 3 in these 50 s of traffic.
        assertBetween("queries of the busiest viewer in 50 s", (double) busiestViewerCount, 4, 15);
    }

    @Test
    void celebrityAndHubHaveTheSpecifiedPopularity() {
        assertShare("celebrity", QUERIES, query -> WORLD.getGraph().followsCelebrity(query.viewer()), 0.29, 0.315);
        assertShare("hub", QUERIES, query -> WORLD.getGraph().followsHub(query.viewer()), 0.017, 0.023);
        LongOpenHashSet links = new LongOpenHashSet();
        WORLD.forEachLink(World.HUB_PROFILE, NOW_MILLIS, true, links::add);
        assertThat(links.size()).isEqualTo(200_000 + SocialGraph.RECENT_POST_COUNT);
    }

    @Test
    void popularityIsHeavyTailed() {
        int[] followerCounts = new int[WORLD.getPodCount()];
        for (WorkloadQuery query : QUERIES.subList(0, 5_000)) {
            WORLD.forEachSeedLink(
                    query.viewer(),
                    list -> WORLD.forEachLink(
                            list, NOW_MILLIS, false, profile -> followerCounts[PodContent.getPod(profile)]++));
        }
        int[] sorted = IntStream.of(followerCounts).sorted().toArray();
        double topCount =
                IntStream.of(sorted).skip(sorted.length - sorted.length / 1_000).sum();
        assertBetween(
                "follows of the top 0.1% of pods",
                topCount / IntStream.of(sorted).sum(), 0.2, 0.4);
        assertThat(followerCounts[World.CELEBRITY_POD]).isEqualTo(sorted[sorted.length - 1]);
    }

    @Test
    void delaysHaveTheSpecifiedDistribution() {
        List<Integer> delays = HOMEPAGES.stream()
                .flatMap(sample -> sample.documents().longStream().mapToObj(WORLD::getDelayMillis))
                .toList();
        assertThat(assertRange("delay", delays.stream().mapToLong(delay -> delay), 20, 2_500)
                        .getMax())
                .isGreaterThan(2_450);
        assertShare("slow", delays, delay -> delay > 400, 0.009, 0.011);
        assertBetween(
                "mean normal delay",
                delays.stream()
                        .filter(delay -> delay <= 400)
                        .mapToInt(delay -> delay)
                        .average()
                        .orElseThrow(),
                208,
                212);
    }

    @Test
    void failingPodsHaveTheSpecifiedShareAndChange() {
        List<Integer> pods =
                IntStream.range(0, 200_000).map(index -> index * 10).boxed().toList();
        assertShare("stalled", pods, pod -> WORLD.getHealth(pod, NOW_MILLIS) == PodHealth.STALLED, 0.048, 0.052);
        assertShare(
                "unreachable", pods, pod -> WORLD.getHealth(pod, NOW_MILLIS) == PodHealth.UNREACHABLE, 0.009, 0.011);
        List<Integer> failingPods = pods.stream()
                .filter(pod -> WORLD.getHealth(pod, NOW_MILLIS) != PodHealth.WORKING)
                .toList();
        assertShare(
                "recovered after 60 s",
                failingPods,
                pod -> WORLD.getHealth(pod, NOW_MILLIS + 60_000) == PodHealth.WORKING,
                0.92,
                0.96);
    }

    private static double countLinks(List<HomepageSample> samples, int status) {
        return (double) samples.stream()
                .mapToLong(sample -> sample.documents()
                        .longStream()
                        .filter(document -> sample.getStatus(document) == status)
                        .count())
                .sum();
    }

    private static String decodeBody(Response response) {
        return new String(response.copyBody(), StandardCharsets.UTF_8);
    }

    private static LongSummaryStatistics assertRange(String name, LongStream values, long minimum, long maximum) {
        LongSummaryStatistics statistics = values.summaryStatistics();
        System.out.printf(
                "%s: %d to %d, mean %.0f%n", name, statistics.getMin(), statistics.getMax(), statistics.getAverage());
        assertThat(statistics.getMin()).as("minimum of %s", name).isBetween(minimum, maximum);
        assertThat(statistics.getMax()).as("maximum of %s", name).isBetween(minimum, maximum);
        return statistics;
    }

    private static <T> void assertShare(
            String name, Collection<T> values, Predicate<T> condition, double minimum, double maximum) {
        assertBetween(
                name + " share", (double) values.stream().filter(condition).count() / values.size(), minimum, maximum);
    }

    private static void assertBetween(String name, double value, double minimum, double maximum) {
        System.out.printf("%s: %.4f%n", name, value);
        assertThat(value).as(name).isBetween(minimum, maximum);
    }
}

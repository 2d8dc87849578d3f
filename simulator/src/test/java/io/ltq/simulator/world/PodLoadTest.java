package io.ltq.simulator.world;

import static io.ltq.simulator.world.HomepageSample.NOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.Response;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Calculates the request rate that the target load causes at each pod, from the follows of sampled viewers. A private
 * document costs one request per reader. A public one costs a request whenever a reader finds no usable response; one
 * without max-age serves the queries that were accepted before it was requested, which is assumed to be those of 0.5 s.
 */
class PodLoadTest {
    private static final int PODS_PER_QUERY_RATE = 5_000;
    private static final int SAMPLE_SECONDS = 1_500;
    private static final double UNCACHEABLE_REUSE_SECONDS = 0.5;

    static List<WorldSettings> listScaledWorlds() {
        return List.of(
                WorldSettings.of(Variant.HEALTHY).withPodCount(50_000),
                WorldSettings.of(Variant.HEALTHY, Variant.ALL_PRIVATE).withPodCount(20_000));
    }

    @ParameterizedTest
    @MethodSource("listScaledWorlds")
    void podLimitAllowsTheTargetLoad(WorldSettings settings) {
        World world = new World(settings, HomepageSample.LAYOUT);
        double[] requestRates = calculateRequestRates(world);
        int publicPodCount = 0;
        while (world.getGraph().isPublicPod(publicPodCount)) {
            publicPodCount++;
        }
        var publicRates = Arrays.stream(requestRates, 0, publicPodCount).summaryStatistics();
        var privateRates =
                Arrays.stream(requestRates, publicPodCount, requestRates.length).summaryStatistics();
        System.out.printf("%s%npublic pods: %s%nprivate pods: %s%n", settings, publicRates, privateRates);

        assertThat(privateRates.getMax()).isLessThan(3);
        // A permit is held for 1 s plus the delay, so an engine achieves about 8.2 requests per second.
        assertThat(publicRates.getMax()).isLessThan(8.2);
    }

    @Tag("slow")
    @ParameterizedTest
    @ValueSource(ints = {2_000_000, 4_000_000})
    void podLimitAllowsTheTargetLoadAtFullScale(int podCount) {
        podLimitAllowsTheTargetLoad(WorldSettings.of(Variant.HEALTHY).withPodCount(podCount));
    }

    private static double[] calculateRequestRates(World world) {
        double[] requestRates = new double[world.getPodCount()];
        double[] followerRates = new double[world.getPodCount()];
        int queryCount = world.getPodCount() / PODS_PER_QUERY_RATE * SAMPLE_SECONDS;
        HomepageSample.sampleQueries(world, queryCount).forEach(query -> {
            requestRates[query.viewer()] +=
                    (1.0 + world.getGraph().getFollowListCount(query.viewer())) / SAMPLE_SECONDS;
            world.forEachSeedLink(
                    query.viewer(),
                    list -> world.forEachLink(
                            list,
                            NOW_MILLIS,
                            false,
                            profile -> followerRates[PodContent.getPod(profile)] += 1.0 / SAMPLE_SECONDS));
        });
        Response response = new Response();
        for (int author = 0; author < followerRates.length; author++) {
            addDemand(world, world.getProfile(author), followerRates[author], requestRates, response);
        }
        return requestRates;
    }

    /** Follows denied and dangling posts too, which overestimates the load. */
    private static void addDemand(
            World world, long document, double readRate, double[] requestRates, Response response) {
        world.renderResponse(document, PodContent.ANONYMOUS, NOW_MILLIS, response);
        requestRates[PodContent.getPod(document)] += readRate / (1 + readRate * getReuseSeconds(response));
        world.forEachLink(
                document, NOW_MILLIS, false, link -> addDemand(world, link, readRate, requestRates, response));
    }

    private static double getReuseSeconds(Response response) {
        String directive = response.getCacheControl();
        if (directive != null && directive.startsWith("max-age=")) {
            return Integer.parseInt(directive.substring("max-age=".length()));
        }
        return response.isPublic() ? UNCACHEABLE_REUSE_SECONDS : 0;
    }
}

package io.ltq.simulator.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.ltq.simulator.content.PodContent;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeWorldTest {
    @ParameterizedTest
    @ValueSource(ints = {20_000_000, WorldSettings.MAX_POD_COUNT})
    void homepagesKeepTheirSizeAndReachAllOfTheWorld(int podCount) {
        World world = new World(WorldSettings.of().withPodCount(podCount), HomepageSample.LAYOUT);
        List<Long> documents = HomepageSample.sampleHomepages(world, 20)
                .flatMap(sample -> sample.documents().stream())
                .toList();
        long lastProfile = world.getProfile(podCount - 1);

        assertThat(documents.size() / 20).isBetween(7_000, 11_000);
        assertThat(documents.stream().mapToInt(PodContent::getPod).max().orElseThrow())
                .isBetween(podCount / 100 * 99, podCount - 1);
        assertThat(documents).allMatch(document -> resolveUrl(world, document) == document);
        assertThat(resolveUrl(world, lastProfile)).isEqualTo(lastProfile);
    }

    @Test
    void originPerPodIsLimitedByTheLoopbackAddresses() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> WorldSettings.of(Variant.ORIGIN_PER_POD).withPodCount(20_000_000))
                .withMessageContaining("at most 16000000 with origin-per-pod");
    }

    private static long resolveUrl(World world, long document) {
        return world.resolvePath(URI.create(world.getUrl(document)).getPath());
    }
}

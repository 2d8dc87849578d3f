package io.ltq.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocation;
import io.ltq.fetch.pod.PodLocator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OriginSpreaderTest {
    private static final int LOOP_COUNT = 3;

    private final PodLocator locator = PodLocator.of(new FetchPolicy(
            IntStream.range(0, 6)
                    .mapToObj(index -> "https://host" + index + ".test/*/")
                    .toList(),
            List.of(),
            List.of(),
            List.of(),
            false));
    private final LoopRoutes routes = new LoopRoutes(LOOP_COUNT, locator.getNamedOriginCount());
    private final OriginSpreader spreader = new OriginSpreader(DemandThresholds.DEFAULT.originSpreading());
    private final List<PodLocation> pods = IntStream.range(0, 5000)
            .mapToObj(index -> locator.locatePod(DocumentUrl.parse("https://host0.test/" + index + "/doc")))
            .toList();

    @Test
    void keepsOriginOnOneLoopWhileLoopsAreEquallyBusy() {
        runSeconds(5, pods.size(), List.of());

        assertThat(pods.stream().map(routes::getLoopIndex)).containsOnly(0);
    }

    @Test
    void movesOnlyPodsWithoutStateFromOverloadedLoop() {
        List<PodLocation> usedPods = pods.subList(0, 100);

        runSeconds(5, pods.size() / 3.0, usedPods);

        assertThat(usedPods.stream().map(routes::getLoopIndex)).containsOnly(0);
        assertThat(pods.stream().map(routes::getLoopIndex)).containsOnly(0, 1, 2);

        runSeconds(1, pods.size() / 3.0, List.of());

        assertThat(usedPods.stream().map(routes::getLoopIndex)).containsOnly(0, 1, 2);
    }

    private void runSeconds(int count, double meanDemand, List<PodLocation> usedPods) {
        for (int second = 0; second < count; second++) {
            pods.stream()
                    .filter(pod -> routes.getLoopIndex(pod) == 0)
                    .forEach(pod -> spreader.recordDemand(pod, routes));
            spreader.endSecond(
                    meanDemand, usedPods.stream().map(PodLocation::podKey).collect(Collectors.toSet()));
        }
    }
}

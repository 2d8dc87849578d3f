package io.ltq.cluster.membership.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.pod.PodLocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OwnerSelectorTest {
    private static final int ORIGIN_COUNT = 64;

    private final PodLocator locator = PodLocator.of(new FetchPolicy(
            IntStream.range(0, ORIGIN_COUNT)
                    .mapToObj(origin -> "https://p" + origin + ".example/*/")
                    .toList(),
            List.of(),
            List.of(),
            List.of(),
            true,
            8));

    @Test
    void givesEachNodeFewOriginsAndBoundedLoad() {
        OwnerSelector selector = createSelector(60);
        Map<Registration, List<Integer>> podOriginsByOwner = new HashMap<>();
        for (int pod = 0; pod < 240_000; pod++) {
            int shard = locator.getShard("https://p" + pod % ORIGIN_COUNT + ".example/u" + pod + "/profile");
            podOriginsByOwner
                    .computeIfAbsent(selector.findOwner(shard), owner -> new ArrayList<>())
                    .add(pod % ORIGIN_COUNT);
        }
        for (List<Integer> podOrigins : podOriginsByOwner.values()) {
            assertThat(Set.copyOf(podOrigins)).hasSizeLessThanOrEqualTo(9);
            assertThat(podOrigins.size() / 4_000.0).isLessThan(1.12);
        }
    }

    @Test
    void keepsMostOriginShardsWhenNodeLeaves() {
        OwnerSelector before = createSelector(60);
        OwnerSelector after = createSelector(59);
        long movedCount = IntStream.range(0, locator.getOriginShardCount())
                .filter(shard -> !before.findOwner(shard).equals(after.findOwner(shard)))
                .count();
        assertThat(movedCount).isBetween(1L, locator.getOriginShardCount() / 10L);
    }

    private OwnerSelector createSelector(int nodeCount) {
        List<Registration> candidates = IntStream.range(0, nodeCount)
                .mapToObj(id -> new Registration(
                        id, new Member("node-" + id, 1, "127.0.0.1", id, id, ""), MemberState.ACTIVE, 1, 0))
                .toList();
        return new OwnerSelector(candidates, Registration::weight, locator.getOriginShardCount());
    }
}

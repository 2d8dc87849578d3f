package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnerSelectorTest {
    private static final int MEMBER_COUNT = 60;

    private final List<Registration> candidates = IntStream.range(0, MEMBER_COUNT)
            .mapToObj(id -> new Registration(
                    id, new Member("node-" + id, 1, "127.0.0.1", id, id, ""), MemberState.ACTIVE, 1, 1, 0, null))
            .toList();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movesOnlyTheShardsOfALostNodeAndSpreadsThem(boolean hasTable) {
        ShardTable table = hasTable ? createEqualRanges() : ShardTable.EMPTY;
        OwnerSelector before = new OwnerSelector(candidates, table);
        OwnerSelector after = new OwnerSelector(candidates.subList(1, MEMBER_COUNT), table);

        List<Integer> movedShards = IntStream.range(0, SHARD_COUNT)
                .filter(shard -> !before.findOwner(shard).equals(after.findOwner(shard)))
                .boxed()
                .toList();

        assertThat(movedShards).map(before::findOwner).containsOnly(candidates.get(0));
        Map<Registration, Long> gainByOwner =
                movedShards.stream().collect(Collectors.groupingBy(after::findOwner, Collectors.counting()));
        assertThat(gainByOwner.values()).allMatch(gain -> gain < 0.12 * SHARD_COUNT / MEMBER_COUNT);
    }

    private static ShardTable createEqualRanges() {
        return new ShardTable(IntStream.range(0, MEMBER_COUNT)
                .mapToObj(id -> new ShardTable.Range(
                        id * SHARD_COUNT / MEMBER_COUNT, (id + 1) * SHARD_COUNT / MEMBER_COUNT, "node-" + id))
                .toList());
    }
}

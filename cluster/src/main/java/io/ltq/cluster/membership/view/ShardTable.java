package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.SHARD_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Assigns ranges of shards to node ids. A shard that it omits, or whose node is not a member, is assigned by hashing.
 *
 * @param ranges disjoint, in ascending order
 */
public record ShardTable(List<Range> ranges) {
    public static final ShardTable EMPTY = new ShardTable(List.of());

    /** The shards from {@code firstShard} up to {@code endShard}, exclusive. */
    public record Range(int firstShard, int endShard, String nodeId) {}

    /** Creates the table that has each shard's node id at its index in {@code nodeIds}. */
    public static ShardTable of(@Nullable String[] nodeIds) {
        List<Range> ranges = new ArrayList<>();
        int firstShard = 0;
        for (int shard = 1; shard <= nodeIds.length; shard++) {
            String nodeId = nodeIds[firstShard];
            if (shard == nodeIds.length || !Objects.equals(nodeIds[shard], nodeId)) {
                if (nodeId != null) {
                    ranges.add(new Range(firstShard, shard, nodeId));
                }
                firstShard = shard;
            }
        }
        return new ShardTable(ranges);
    }

    /** Returns the inverse of {@link #of}. */
    public @Nullable String[] toNodeIds() {
        @Nullable String[] nodeIds = new String[SHARD_COUNT];
        ranges.forEach(range -> Arrays.fill(nodeIds, range.firstShard(), range.endShard(), range.nodeId()));
        return nodeIds;
    }

    @Nullable
    String findNodeId(int shard) {
        int low = 0;
        int high = ranges.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            Range range = ranges.get(middle);
            if (shard < range.firstShard()) {
                high = middle;
            } else if (shard >= range.endShard()) {
                low = middle + 1;
            } else {
                return range.nodeId();
            }
        }
        return null;
    }
}

package io.ltq.cluster.membership.balance;

import static io.ltq.fetch.SendAuthority.SHARD_COUNT;

import io.ltq.cluster.membership.view.ShardTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A shard table under revision. It moves adjacent shards together, because they hold pods of the same origin, and it moves
 * few, because a pod loses part of its rate and its cached documents in a handover. Single use.
 */
final class ShardAssignment {
    /** The deviation from its target that a node tolerates, as a part of the mean target. */
    private static final double TOLERATED_DEVIATION = 0.15;

    /** The part of the mean target that a node takes or gives although it is on target. */
    private static final double MOVE_SIZE = 0.08;

    /** Fewer unassigned requests, or those of one lost node that may return, stay spread by hashing. */
    private static final double TOLERATED_UNASSIGNED_SHARE = 0.2;

    /** A block with less than a tenth of the mean requests stays spread by hashing, in case its origin becomes busy. */
    private static final int BLOCK_SHARD_COUNT = 64;

    private static final double MIN_BLOCK_SHARE = 0.1 * BLOCK_SHARD_COUNT / SHARD_COUNT;

    private final @Nullable String[] nodeIds;
    private final long[] requestCounts;

    /** By node id, the requests that it owns less those that it should own. */
    private final Map<String, Double> surpluses = new LinkedHashMap<>();

    private final double meanTarget;

    /** The unassigned shards of the blocks that have requests. */
    private final BitSet assignableShards = new BitSet();

    private final boolean isUnassignedTolerated;

    /** {@code requestCounts} is by shard, and {@code weights} has the node ids that may own shards. */
    ShardAssignment(ShardTable table, long[] requestCounts, Map<String, Double> weights) {
        this.nodeIds = table.toNodeIds();
        this.requestCounts = requestCounts;
        weights.keySet().forEach(nodeId -> surpluses.put(nodeId, 0.0));
        double totalCount = sumRequests(0, SHARD_COUNT);
        meanTarget = totalCount / weights.size();
        for (int start = 0; start < SHARD_COUNT; start += BLOCK_SHARD_COUNT) {
            if (sumRequests(start, start + BLOCK_SHARD_COUNT) > MIN_BLOCK_SHARE * totalCount) {
                assignableShards.set(start, start + BLOCK_SHARD_COUNT);
            }
        }
        double unassignedCount = totalCount;
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            if (surpluses.containsKey(nodeIds[shard])) {
                addSurplus(Objects.requireNonNull(nodeIds[shard]), (double) requestCounts[shard]);
                unassignedCount -= (double) requestCounts[shard];
                assignableShards.clear(shard);
            } else {
                nodeIds[shard] = null;
            }
        }
        isUnassignedTolerated = unassignedCount <= Math.max(meanTarget, TOLERATED_UNASSIGNED_SHARE * totalCount);
        double hashedCount = unassignedCount / weights.size();
        double countPerWeight = totalCount
                / weights.values().stream().mapToDouble(weight -> weight).sum();
        weights.forEach((nodeId, weight) -> addSurplus(nodeId, hashedCount - weight * countPerWeight));
    }

    /**
     * Returns the table in which every node is near its target. No shard changes its owner if they all were. It omits the
     * nodes without a weight, so one that returns takes its share in steps, and from the unassigned shards first.
     *
     * @param mayAssignAll whether unassigned shards may also move to nodes that are near their targets
     */
    ShardTable balanceShards(boolean mayAssignAll) {
        double assignableCount = assignableShards.stream()
                .mapToDouble(shard -> (double) requestCounts[shard])
                .sum();
        double missingCount = mayAssignAll && !isUnassignedTolerated ? assignableCount : computeMissingCount();
        if (missingCount > 0) {
            assignShards(Math.min(assignableCount, missingCount));
        }
        for (String nodeId : List.copyOf(surpluses.keySet())) {
            if (Math.abs(getSurplus(nodeId)) > TOLERATED_DEVIATION * meanTarget) {
                balanceNode(nodeId);
            }
        }
        return ShardTable.of(nodeIds);
    }

    /** Returns the unassigned requests that the nodes far below their targets need. Hashing gives them a part already. */
    private double computeMissingCount() {
        DoubleSummaryStatistics deficits = surpluses.values().stream()
                .mapToDouble(surplus -> -surplus)
                .filter(deficit -> deficit > TOLERATED_DEVIATION * meanTarget)
                .summaryStatistics();
        return deficits.getSum() * surpluses.size() / (double) (surpluses.size() - deficits.getCount());
    }

    /** Gives unassigned shards with about {@code requestCount} requests to the nodes with the lowest surplus. */
    private void assignShards(double requestCount) {
        surpluses.replaceAll((nodeId, surplus) -> surplus - requestCount / surpluses.size());
        String receiver = findExtremeNode(-1);
        double assignedCount = 0;
        for (int shard : assignableShards.stream().toArray()) {
            if (assignedCount > requestCount) {
                break;
            }
            if (getSurplus(receiver) + requestCounts[shard] / 2.0 > 0) {
                receiver = findExtremeNode(-1);
            }
            nodeIds[shard] = receiver;
            addSurplus(receiver, (double) requestCounts[shard]);
            assignedCount += (double) requestCounts[shard];
        }
    }

    private double sumRequests(int firstShard, int endShard) {
        return (double) Arrays.stream(requestCounts, firstShard, endShard).sum();
    }

    private void balanceNode(String nodeId) {
        int sign = (int) Math.signum(getSurplus(nodeId));
        boolean hasMoved = true;
        while (hasMoved && sign * getSurplus(nodeId) > MOVE_SIZE * meanTarget / 2) {
            String other = findExtremeNode(-sign);
            double count =
                    Math.min(sign * getSurplus(nodeId), Math.max(-sign * getSurplus(other), MOVE_SIZE * meanTarget));
            hasMoved = sign > 0 ? moveShards(nodeId, other, count) : moveShards(other, nodeId, count);
        }
    }

    /**
     * Moves shards with at most {@code maxCount} requests, and returns whether they had any. The shortest ranges go first,
     * which keeps the table short. A shard that is too busy to fit stays, since it would only overload the receiver.
     */
    private boolean moveShards(String donor, String receiver, double maxCount) {
        List<ShardTable.Range> ranges = ShardTable.of(nodeIds).ranges().stream()
                .filter(range -> range.nodeId().equals(donor))
                .sorted(Comparator.comparingInt(range -> range.endShard() - range.firstShard()))
                .toList();
        double movedCount = 0;
        for (ShardTable.Range range : ranges) {
            for (int shard = range.firstShard(); shard < range.endShard(); shard++) {
                if (requestCounts[shard] <= maxCount / 2 && movedCount < maxCount) {
                    nodeIds[shard] = receiver;
                    movedCount += (double) requestCounts[shard];
                }
            }
            if (movedCount == 0) {
                Arrays.fill(nodeIds, range.firstShard(), range.endShard(), donor);
            }
        }
        addSurplus(donor, -movedCount);
        addSurplus(receiver, movedCount);
        return movedCount > 0 && !donor.equals(receiver);
    }

    /** Returns the node with the highest surplus if {@code sign} is 1, and with the lowest if it is -1. */
    private String findExtremeNode(int sign) {
        return Collections.max(surpluses.keySet(), Comparator.comparingDouble(nodeId -> sign * getSurplus(nodeId)));
    }

    private double getSurplus(String nodeId) {
        return Objects.requireNonNull(surpluses.get(nodeId));
    }

    private void addSurplus(String nodeId, double count) {
        surpluses.merge(nodeId, count, Double::sum);
    }
}

package io.ltq.cluster.membership.view;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Selects each shard's owner among candidates by rendezvous hashing of node ids, so that a restarted node gets its
 * shards back. Origin shards are too few for hashing alone to balance them, so each goes to its best candidate that is
 * below its weighted share. This is part of the cluster protocol: all nodes must compute the same. Immutable.
 */
final class OwnerSelector {
    private static final int NO_CANDIDATE = -1;

    private final List<Registration> candidates;
    private final long[] nodeIdHashes;
    private final int[] ownerIndexByOriginShard;

    OwnerSelector(List<Registration> candidates, ToIntFunction<Registration> weightFunction, int originShardCount) {
        this.candidates = candidates;
        nodeIdHashes = candidates.stream()
                .mapToLong(candidate -> hashNodeId(candidate.member().nodeId()))
                .toArray();
        ownerIndexByOriginShard = new int[candidates.isEmpty() ? 0 : originShardCount];
        int[] capacities = computeCapacities(
                candidates.stream().mapToInt(weightFunction).toArray(), ownerIndexByOriginShard.length);
        int[] ownedCounts = new int[candidates.size()];
        for (int shard = 0; shard < ownerIndexByOriginShard.length; shard++) {
            int ownerIndex = findHighestScore(shard, index -> ownedCounts[index] < capacities[index]);
            ownerIndexByOriginShard[shard] = ownerIndex;
            ownedCounts[ownerIndex]++;
        }
    }

    /** Returns null if there is no candidate. */
    @Nullable
    Registration findOwner(int shard) {
        return getCandidate(
                shard < ownerIndexByOriginShard.length
                        ? ownerIndexByOriginShard[shard]
                        : findHighestScore(shard, index -> true));
    }

    /** Scales an equal share, rounded up, by each weight, so that one weight does not change the other capacities. */
    private static int[] computeCapacities(int[] weights, int shardCount) {
        double equalShare = Math.ceil((double) shardCount / weights.length);
        int[] capacities = Arrays.stream(weights)
                .map(weight -> (int) Math.round(equalShare * weight / Registration.FULL_WEIGHT))
                .toArray();
        for (int deficit = shardCount - Arrays.stream(capacities).sum(); deficit > 0; deficit--) {
            capacities[deficit % capacities.length]++;
        }
        return capacities;
    }

    private @Nullable Registration getCandidate(int index) {
        return index == NO_CANDIDATE ? null : candidates.get(index);
    }

    private int findHighestScore(int shard, IntPredicate isEligible) {
        long shardHash = HashCommon.murmurHash3((long) shard);
        int bestIndex = NO_CANDIDATE;
        long bestScore = Long.MIN_VALUE;
        for (int index = 0; index < nodeIdHashes.length; index++) {
            long score = HashCommon.murmurHash3(nodeIdHashes[index] ^ shardHash);
            if (score >= bestScore && isEligible.test(index)) {
                bestIndex = index;
                bestScore = score;
            }
        }
        return bestIndex;
    }

    private static long hashNodeId(String nodeId) {
        return nodeId.chars()
                .asLongStream()
                .reduce(Long.MIN_VALUE, (hash, character) -> HashCommon.murmurHash3(hash + character));
    }
}

package io.ltq.cluster.membership.view;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects each shard's owner among candidates: the one that a {@link ShardTable} names, else by rendezvous hashing of node
 * ids. A lost node's shards thus spread over all others, no other shard moves, and a restarted node gets its shards back.
 * This is part of the cluster protocol: all nodes must compute the same. Thread-safe; owners are computed on first use.
 */
final class OwnerSelector {
    private final List<Registration> candidates;
    private final ShardTable table;
    private final Map<String, Registration> candidatesByNodeId = new HashMap<>();
    private final long[] nodeIdHashes;
    private final ShardCache<Registration> owners = new ShardCache<>();

    OwnerSelector(List<Registration> candidates, ShardTable table) {
        this.candidates = candidates;
        this.table = table;
        candidates.forEach(
                candidate -> candidatesByNodeId.put(candidate.member().nodeId(), candidate));
        nodeIdHashes = candidates.stream()
                .mapToLong(candidate -> hashNodeId(candidate.member().nodeId()))
                .toArray();
    }

    /** Returns null if there is no candidate. */
    @Nullable
    Registration findOwner(int shard) {
        Registration owner = owners.findValue(shard);
        if (owner == null) {
            Registration assigned = candidatesByNodeId.get(table.findNodeId(shard));
            owner = assigned != null ? assigned : findHighestScore(shard);
            owners.putValue(shard, owner);
        }
        return owner;
    }

    private @Nullable Registration findHighestScore(int shard) {
        long shardHash = HashCommon.murmurHash3((long) shard);
        Registration best = null;
        long bestScore = Long.MIN_VALUE;
        for (int index = 0; index < nodeIdHashes.length; index++) {
            long score = HashCommon.murmurHash3(nodeIdHashes[index] ^ shardHash);
            if (score >= bestScore) {
                best = candidates.get(index);
                bestScore = score;
            }
        }
        return best;
    }

    private static long hashNodeId(String nodeId) {
        return nodeId.chars()
                .asLongStream()
                .reduce(Long.MIN_VALUE, (hash, character) -> HashCommon.murmurHash3(hash + character));
    }
}

package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.SHARD_COUNT;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects each shard's owner among candidates: the one that a {@link ShardTable} names, else by rendezvous hashing of node
 * ids. A lost node's shards thus spread over all others, no other shard moves, and a restarted node gets its shards back.
 * This is part of the cluster protocol: all nodes must compute the same. Thread-safe; owners are computed on first use.
 */
final class OwnerSelector {
    /** Adjacent shards hold pods of one origin, so a second sender needs few connections, and an owner has several of them. */
    private static final int SHARDS_PER_SECOND_SENDER = 128;

    private final List<Registration> candidates;
    private final ShardTable table;
    private final Map<String, Registration> candidatesByNodeId = new HashMap<>();
    private final long[] nodeIdHashes;
    private final ShardCache<Registration> owners = new ShardCache<>();
    private final ShardCache<Registration> secondSenders = new ShardCache<>();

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
            owner = assigned != null ? assigned : findHighestScore(shard, candidate -> true);
            owners.putValue(shard, owner);
        }
        return owner;
    }

    /**
     * Returns a candidate outside the owner's zone, else any other than the owner, else the owner. The choice rarely depends on
     * the owner otherwise, so it mostly survives the owner's loss.
     */
    @Nullable
    Registration findSecondSender(int shard) {
        Registration owner = findOwner(shard);
        Registration sender = secondSenders.findValue(shard);
        if (sender == null && owner != null) {
            int key = SHARD_COUNT + shard / SHARDS_PER_SECOND_SENDER;
            sender = findHighestScore(
                    key,
                    other -> !Objects.equals(
                            other.member().zone(), owner.member().zone()));
            if (sender == null) {
                sender = Objects.requireNonNullElse(findHighestScore(key, other -> other.id() != owner.id()), owner);
            }
            secondSenders.putValue(shard, sender);
        }
        return sender;
    }

    private @Nullable Registration findHighestScore(int key, Predicate<Registration> isEligible) {
        long keyHash = HashCommon.murmurHash3((long) key);
        Registration best = null;
        long bestScore = Long.MIN_VALUE;
        for (int index = 0; index < nodeIdHashes.length; index++) {
            long score = HashCommon.murmurHash3(nodeIdHashes[index] ^ keyHash);
            if (score >= bestScore && isEligible.test(candidates.get(index))) {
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

package io.ltq.cluster.membership.view;

import static io.ltq.fetch.SendAuthority.POD_PERMIT_COUNT;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Allocates each shard's permits under one layout by rendezvous hashing of node ids, so that a restarted node gets its
 * shards back. The hash function is part of the cluster protocol: all nodes must compute the same. Immutable.
 */
final class ShardAllocator {
    /** Requests go to {@code owner}; {@code successor} is allocated some of the permits in advance. */
    record Allocation(Registration owner, Registration successor, int successorPermitCount) {
        List<Registration> listHolders() {
            return successorPermitCount == 0 ? List.of(owner) : List.of(owner, successor);
        }

        int getPermitCount(int registrationId) {
            if (registrationId == owner.id()) {
                return POD_PERMIT_COUNT - successorPermitCount;
            }
            return registrationId == successor.id() ? successorPermitCount : 0;
        }
    }

    private record Candidate(Registration registration, long nodeIdHash) {}

    private static final int NO_ID = -1;

    private final Layout layout;
    private final List<Candidate> presentOwners;
    private final List<Candidate> futureOwners;

    ShardAllocator(Layout layout) {
        this.layout = layout;
        List<Candidate> all = layout.registrations().stream()
                .map(registration -> new Candidate(
                        registration, hashNodeId(registration.member().nodeId())))
                .toList();
        futureOwners = selectOwners(all, MemberState.JOINING, all);
        presentOwners = selectOwners(all, MemberState.LEAVING, futureOwners);
    }

    Layout getLayout() {
        return layout;
    }

    /** Returns null if the layout has no member. */
    @Nullable
    Allocation allocateShard(int shard) {
        Registration owner = findHighestScore(presentOwners, shard, NO_ID);
        Registration futureOwner = findHighestScore(futureOwners, shard, NO_ID);
        if (owner == null || futureOwner == null) {
            return null;
        }
        if (futureOwner.id() != owner.id()) {
            return new Allocation(owner, futureOwner, POD_PERMIT_COUNT / 2);
        }
        Registration standby =
                owner.standbyPermitCount() == 0 ? null : findHighestScore(presentOwners, shard, owner.id());
        return standby == null
                ? new Allocation(owner, owner, 0)
                : new Allocation(owner, standby, owner.standbyPermitCount());
    }

    private static List<Candidate> selectOwners(
            List<Candidate> all, MemberState transitionalState, List<Candidate> fallback) {
        List<Candidate> selected = all.stream()
                .filter(candidate -> candidate.registration().state() == MemberState.ACTIVE
                        || candidate.registration().state() == transitionalState)
                .toList();
        return selected.isEmpty() ? fallback : selected;
    }

    private static @Nullable Registration findHighestScore(List<Candidate> candidates, int shard, int excludedId) {
        long shardHash = HashCommon.murmurHash3((long) shard);
        Registration best = null;
        long bestScore = Long.MIN_VALUE;
        for (Candidate candidate : candidates) {
            long score = HashCommon.murmurHash3(candidate.nodeIdHash() ^ shardHash);
            if (score >= bestScore && candidate.registration().id() != excludedId) {
                best = candidate.registration();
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

package io.ltq.cluster.coordinator;

import com.google.common.collect.Comparators;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a starting coordinator may vote. Not thread-safe.
 *
 * <p>A coordinator cannot tell that its data directory is an old copy. With one lagging peer it would elect a leader
 * that lacks writes it once acknowledged. Such a write is on a majority of the ensemble, so any majority that excludes
 * this member still has a copy: the longest log among them is the reference. This member votes once its own log
 * reaches the reference, or once the voters that are behind the reference cannot form a quorum, even with this member.
 */
final class VotingGuard {
    private final int ensembleSize;
    private final int quorumSize;
    private final int ownIndex;
    private final ReplicaStatus ownStatus;
    private final Set<Integer> respondedIndexes = new HashSet<>();
    private final Map<Integer, ReplicaStatus> currentStatuses = new HashMap<>();
    private ReplicaStatus reference;

    VotingGuard(int ensembleSize, int ownIndex, ReplicaStatus ownStatus) {
        this.ensembleSize = ensembleSize;
        this.quorumSize = ensembleSize / 2 + 1;
        this.ownIndex = ownIndex;
        this.ownStatus = ownStatus;
        this.reference = ownStatus;
    }

    /** Records the answer of the member at {@code index}; null if it was unreachable. */
    void recordStatus(int index, @Nullable ReplicaStatus status) {
        if (status == null) {
            currentStatuses.remove(index);
            return;
        }
        respondedIndexes.add(index);
        // Later writes were committed without this member, so they count only when another appears, which may have lost
        // them.
        if (currentStatuses.put(index, status) == null) {
            ReplicaStatus longest = Collections.max(currentStatuses.values(), ReplicaStatus.LOG_ORDER);
            reference = Comparators.max(reference, longest, ReplicaStatus.LOG_ORDER);
        }
    }

    boolean mayVote() {
        if (respondedIndexes.size() < quorumSize) {
            return false;
        }
        long staleVoterCount = IntStream.range(0, ensembleSize)
                .filter(index -> index == ownIndex || mayBeStaleVoter(index))
                .count();
        return !ownStatus.isBehind(reference) || staleVoterCount < quorumSize;
    }

    /** Stale members that start together take turns, longest log first, so that they do not all vote at once. */
    private boolean mayBeStaleVoter(int index) {
        ReplicaStatus status = currentStatuses.get(index);
        if (status == null) {
            return true;
        }
        int order = ReplicaStatus.LOG_ORDER.compare(status, ownStatus);
        boolean hasPrecedence = order > 0 || (order == 0 && index > ownIndex);
        return status.isBehind(reference) && (status.voting() || hasPrecedence);
    }
}

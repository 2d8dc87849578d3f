package io.ltq.cluster.membership;

import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.Registration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * This node's position in the order in which members become the {@link Supervisor}: the oldest first, but the drained ones
 * last, because only a member that runs queries samples the demand for shards. A node that is no member follows all
 * members. Immutable.
 *
 * <p>Each node reads the heartbeats of its two predecessors. If one has failed and it knows of no healthy member before
 * itself, it supervises, and so reads all heartbeats, until it finds one. Invariant: the first healthy member supervises.
 * Others do so for the two reads that reveal a healthy member, so the reads grow linearly with the cluster in a fault too.
 */
final class SuccessionOrder {
    private static final int NEIGHBOR_COUNT = 2;

    private final List<Integer> ids;
    private final Map<Integer, Integer> indexesById = new HashMap<>();
    private final int selfIndex;

    SuccessionOrder(ClusterView view, int selfId) {
        ids = view.listRegistrations().stream()
                .sorted(Comparator.comparing(member -> member.state() == MemberState.DRAINED))
                .map(Registration::id)
                .toList();
        ids.forEach(id -> indexesById.put(id, indexesById.size()));
        selfIndex = indexesById.getOrDefault(selfId, ids.size());
    }

    List<Integer> getIds() {
        return ids;
    }

    /** Returns the members that this node monitors. The order wraps around. */
    List<Integer> listPredecessorIds() {
        return listNeighborIds(-1);
    }

    /** Returns the members that monitor this node. */
    List<Integer> listSuccessorIds() {
        return listNeighborIds(1);
    }

    /** Returns the last member before this node that is among {@code readIds} and satisfies {@code idPredicate}. */
    OptionalInt findEarlierId(Set<Integer> readIds, IntPredicate idPredicate) {
        return readIds.stream()
                .filter(id -> indexesById.getOrDefault(id, selfIndex) < selfIndex && idPredicate.test(id))
                .max(Comparator.comparingInt(id -> indexesById.getOrDefault(id, 0)))
                .map(OptionalInt::of)
                .orElseGet(OptionalInt::empty);
    }

    boolean hasMember(int id) {
        return indexesById.containsKey(id);
    }

    boolean isSelfFirst() {
        return selfIndex == 0;
    }

    private List<Integer> listNeighborIds(int direction) {
        return IntStream.rangeClosed(1, Math.min(NEIGHBOR_COUNT, ids.size()))
                .mapToObj(distance -> ids.get(Math.floorMod(selfIndex + direction * distance, ids.size())))
                .toList();
    }
}

package io.ltq.server.operator;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import com.google.common.math.IntMath;
import io.ltq.cluster.Member;
import io.ltq.cluster.log.metadata.CopyPlacement;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells from the zones of the members and coordinators whether the cluster survives the loss of each zone. Immutable. */
final class ZoneLayout {
    /** One coordinator of the ensemble. {@code zone} is null if it has none or has not answered. */
    record Coordinator(String address, @Nullable String zone, boolean isVoting) {}

    private static final int MAX_NAMED_NODE_COUNT = 5;

    private final List<Member> members;
    private final List<Coordinator> coordinators;
    private final Multiset<String> nodeZones;
    private final Multiset<String> coordinatorZones;

    ZoneLayout(List<Member> members, List<Coordinator> coordinators) {
        this.members = members;
        this.coordinators = coordinators;
        nodeZones = countZones(members.stream().map(Member::zone));
        coordinatorZones = countZones(coordinators.stream().map(Coordinator::zone));
    }

    private static Multiset<String> countZones(Stream<@Nullable String> zones) {
        return zones.filter(Objects::nonNull).collect(ImmutableMultiset.toImmutableMultiset());
    }

    /** {@code isUnneeded} tells whether the present logs and keys of the cluster can do without a zone. */
    List<ClusterStatus.ZoneStatus> listZones(Predicate<String> isUnneeded) {
        return listZoneNames().stream()
                .map(zone -> new ClusterStatus.ZoneStatus(
                        zone,
                        nodeZones.count(zone),
                        coordinatorZones.count(zone),
                        isUnneeded.test(zone)
                                && (hasThirdZone() || !nodeZones.contains(zone))
                                && hasCoordinatorQuorumWithout(zone)))
                .toList();
    }

    List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        List<String> unzonedIds = members.stream()
                .filter(member -> member.zone() == null)
                .map(Member::nodeId)
                .toList();
        if (!unzonedIds.isEmpty()) {
            warnings.add("%d of %d nodes have no --zone, so one zone may hold two copies of a log: %s%s"
                    .formatted(
                            unzonedIds.size(),
                            members.size(),
                            String.join(", ", Iterables.limit(unzonedIds, MAX_NAMED_NODE_COUNT)),
                            unzonedIds.size() > MAX_NAMED_NODE_COUNT ? ", ..." : ""));
        }
        if (!hasThirdZone()) {
            warnings.add(("%d of %d nodes run outside %s, so the loss of one zone can make logs and keys unavailable;"
                            + " run at least %d in a third zone")
                    .formatted(
                            countNodesOutsideLargestZones(),
                            members.size(),
                            String.join(" and ", listLargestZones()),
                            getMinThirdZoneSize()));
        }
        if (coordinators.size() == 1) {
            warnings.add("the cluster stops with its only coordinator; run three, each in another zone");
            return warnings;
        }
        for (Coordinator coordinator : coordinators) {
            if (!coordinator.isVoting()) {
                warnings.add("the coordinator " + coordinator.address() + " does not answer or does not vote yet");
            } else if (coordinator.zone() == null) {
                warnings.add(
                        "the coordinator " + coordinator.address() + " has no --zone, so it may fail with another");
            }
        }
        for (String zone : listZoneNames()) {
            if (!hasCoordinatorQuorumWithout(zone)) {
                warnings.add("the loss of %s would stop the cluster, because only %d of %d coordinators run outside it"
                        .formatted(zone, countVotersOutside(zone), coordinators.size()));
            }
        }
        return warnings;
    }

    private SortedSet<String> listZoneNames() {
        return new TreeSet<>(Sets.union(nodeZones.elementSet(), coordinatorZones.elementSet()));
    }

    /** Returns whether the three copies of a log and the three registrars of a key are placed in three zones. */
    private boolean hasThirdZone() {
        int unzonedCount = members.size() - nodeZones.size();
        return nodeZones.elementSet().size() + unzonedCount >= 3
                && countNodesOutsideLargestZones() >= getMinThirdZoneSize();
    }

    private int getMinThirdZoneSize() {
        return IntMath.divide(members.size(), CopyPlacement.MIN_SHARE_DIVISOR, RoundingMode.CEILING);
    }

    private List<String> listLargestZones() {
        return Multisets.copyHighestCountFirst(nodeZones).elementSet().stream()
                .limit(2)
                .sorted()
                .toList();
    }

    private int countNodesOutsideLargestZones() {
        return members.size()
                - listLargestZones().stream().mapToInt(nodeZones::count).sum();
    }

    /** A standalone coordinator reports no zone, and like any without one counts as outside. */
    private boolean hasCoordinatorQuorumWithout(String zone) {
        return coordinators.size() == 1 || 2 * countVotersOutside(zone) > coordinators.size();
    }

    private long countVotersOutside(String zone) {
        return coordinators.stream()
                .filter(coordinator -> coordinator.isVoting() && !zone.equals(coordinator.zone()))
                .count();
    }
}

package io.ltq.cluster.membership;

import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.cluster.membership.view.Registration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses whom to remove when members reach the coordinators but not each other. Members publish the peers they cannot
 * reach in their heartbeats. The member with the most broken connections goes, the newest on a tie, and so on until none is
 * left. Confined to the membership thread.
 */
final class PartitionResolver {
    private final long confirmationNanos;

    /** By index among {@link #members}, the indexes of the members to which a connection is broken. */
    private List<BitSet> brokenConnections = List.of();

    private List<Registration> members = List.of();
    private long firstReportNanos;

    /** A crashed member must be found silent first: a removal for a partition has to assume a fresh lease. */
    PartitionResolver(long leaseNanos) {
        // Also long enough to reconnect, and for every other affected member to publish its own reports.
        confirmationNanos = Math.max(ClusterTimes.CONNECT_TIMEOUT.toNanos(), 2 * leaseNanos);
    }

    /** Returns for how long a connection must be broken before a member publishes that. */
    long getPublicationDelayNanos() {
        return confirmationNanos / 2;
    }

    /** Records one read of the {@code heartbeats} of all members that renew their leases, by registration id. */
    void recordHeartbeats(ClusterView view, Map<Integer, Heartbeat> heartbeats, long nowNanos) {
        if (!hasBrokenConnection()) {
            firstReportNanos = nowNanos;
        }
        members = view.listRegistrations();
        Map<Integer, Integer> indexesById = new HashMap<>();
        members.forEach(member -> indexesById.put(member.id(), indexesById.size()));
        brokenConnections = Stream.generate(BitSet::new).limit(members.size()).toList();
        heartbeats.forEach((id, heartbeat) -> {
            Integer index = indexesById.get(id);
            for (Integer peerId : heartbeat.unreachableIds()) {
                Integer peerIndex = indexesById.get(peerId);
                if (index != null && peerIndex != null) {
                    brokenConnections.get(index).set(peerIndex);
                    brokenConnections.get(peerIndex).set(index);
                }
            }
        });
    }

    /** Forgets the reports, because this node no longer reads all heartbeats. */
    void clearReports() {
        brokenConnections = List.of();
    }

    /** Returns the registrations to remove, the worst first, once some connection has been broken for the timeout. */
    List<Registration> chooseMembersToRemove(int timeoutFactor, long nowNanos) {
        if (!hasBrokenConnection()
                || nowNanos - firstReportNanos + getPublicationDelayNanos() < timeoutFactor * confirmationNanos) {
            return List.of();
        }
        int[] brokenCounts =
                brokenConnections.stream().mapToInt(BitSet::cardinality).toArray();
        List<Registration> chosen = new ArrayList<>();
        for (int index = findWorstIndex(brokenCounts); brokenCounts[index] > 0; index = findWorstIndex(brokenCounts)) {
            chosen.add(members.get(index));
            brokenCounts[index] = 0;
            brokenConnections.get(index).stream().forEach(peerIndex -> brokenCounts[peerIndex]--);
        }
        return chosen;
    }

    private boolean hasBrokenConnection() {
        return brokenConnections.stream().anyMatch(peerIndexes -> !peerIndexes.isEmpty());
    }

    private static int findWorstIndex(int[] brokenCounts) {
        return IntStream.range(0, brokenCounts.length)
                .boxed()
                .max(Comparator.comparingInt((Integer index) -> brokenCounts[index])
                        .thenComparingInt(index -> index))
                .orElseThrow();
    }
}

package io.ltq.cluster.membership.view;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.RetiredLayout.Sender;
import io.ltq.fetch.FetchPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one value on which all nodes agree, replaced by compare-and-set. Immutable.
 *
 * <p>Invariant: every layout under which a request may still count at a pod is {@code layout} or is among {@code
 * retiredLayouts}, so a node can compute its permits from this view alone, whatever changes it missed.
 *
 * @param clusterId distinguishes this view's history from one that the coordinators have lost
 * @param replacedPolicies the policies that an operator replaced at run time; nodes may still start with their options
 */
public record ClusterView(
        String clusterId,
        int version,
        VersionedPolicy policy,
        List<FetchPolicy> replacedPolicies,
        Layout layout,
        List<RetiredLayout> retiredLayouts) {
    /** Keeps the compressed view far below ZooKeeper's limit of 1 MiB, above which no change could be stored. */
    private static final int MAX_REPLACED_POLICY_CHARACTERS = 1_000_000;

    /** Maps what is known about a sender under {@code layout} to its new value, or to null to forget the sender. */
    @FunctionalInterface
    interface SenderUpdate {
        @Nullable
        Sender apply(Layout layout, Registration registration, Sender sender);
    }

    public static ClusterView createEmpty(String clusterId, FetchPolicy policy) {
        return new ClusterView(clusterId, 0, new VersionedPolicy(1, policy), List.of(), Layout.EMPTY, List.of());
    }

    public List<Registration> listRegistrations() {
        return layout.registrations();
    }

    public List<Integer> listRegistrationIds() {
        return listRegistrations().stream().map(Registration::id).toList();
    }

    public @Nullable Registration findRegistration(Member member) {
        return listRegistrations().stream()
                .filter(registration -> registration.member().equals(member))
                .findAny()
                .orElse(null);
    }

    /** Returns whether no member is left to which shards could be handed over. */
    public boolean areAllMembersDraining() {
        return listRegistrations().stream()
                .allMatch(member -> member.state() == member.state().getDrainingState());
    }

    public ClusterView withNextVersion() {
        return new ClusterView(clusterId, version + 1, policy, replacedPolicies, layout, retiredLayouts);
    }

    /**
     * Adds {@code member}, which must have bound its peer port and have no request in progress. That proves that every
     * earlier registration at its address has stopped.
     */
    public ClusterView withMember(
            Member member, MemberState state, long leaseNanos, long reducedLeaseNanos, int maxInTransitCount) {
        Registration added =
                new Registration(layout.version() + 1, member, state, leaseNanos, reducedLeaseNanos, maxInTransitCount);
        Stream<Registration> others = listRegistrations().stream().filter(other -> !other.hasAddressOf(member));
        return withRegistrations(Stream.concat(others, Stream.of(added)).toList())
                .withSenders((retired, registration, sender) ->
                        registration.hasAddressOf(member) ? sender.withStopped(false) : sender);
    }

    /** Removes a member that may just have renewed its lease. */
    public ClusterView withoutMember(int id) {
        return withRegistrations(listRegistrations().stream()
                .filter(registration -> registration.id() != id)
                .toList());
    }

    /** Removes a member that has given up its lease and has no request in progress. */
    public ClusterView withoutStoppedMember(int id, boolean idle) {
        return withoutMember(id)
                .withSenders((retired, registration, sender) ->
                        registration.id() == id ? sender.withLeaseLimit(0, 0).withStopped(idle) : sender);
    }

    /** Removes a member whose last renewal, {@code heartbeat}, began at least {@code silenceNanos} ago. */
    public ClusterView withoutSilentMember(int id, Heartbeat heartbeat, long silenceNanos) {
        return withoutMember(id)
                .withAcknowledgements(Map.of(id, heartbeat))
                .withSenders((retired, registration, sender) -> {
                    if (registration.id() != id) {
                        return sender;
                    }
                    boolean heldLease = retired.version() <= heartbeat.layoutVersion();
                    return heldLease
                            ? sender.withLeaseLimit(
                                    registration.leaseNanos() - silenceNanos, registration.reducedLeaseNanos())
                            : null;
                });
    }

    /** Records under which layouts members have stopped sending, according to their heartbeats by registration id. */
    public ClusterView withAcknowledgements(Map<Integer, Heartbeat> heartbeats) {
        return withSenders((retired, registration, sender) -> {
            Heartbeat heartbeat = heartbeats.getOrDefault(registration.id(), Heartbeat.INITIAL);
            return heartbeat.acknowledgedLayoutVersion() > retired.version()
                    ? sender.withLeaseLimit(0, 0).withStopped(heartbeat.idle())
                    : sender;
        });
    }

    /** Returns whether a current member is not yet known to have stopped sending under some retired layout. */
    public boolean awaitsAcknowledgement() {
        return retiredLayouts.stream()
                .flatMap(retired -> listRegistrations().stream()
                        .map(member -> retired.senders().get(member.id())))
                .anyMatch(sender -> sender != null && !sender.stopped());
    }

    public ClusterView withDrainingMember(int id) {
        return withState(id, MemberState::getDrainingState);
    }

    /** Reverses {@link #withDrainingMember}. */
    public ClusterView withServingMember(int id) {
        return withState(id, MemberState::getServingState);
    }

    /** Takes the handovers to their second stage, or from there to their end. Returns this view if there is none. */
    public ClusterView withAdvancedHandovers() {
        List<Registration> completed = listRegistrations().stream()
                .map(member -> member.withState(member.state().getStateAfterHandover()))
                .toList();
        Layout next = layout.withRegistrations(completed).withShards(layout.futureShards(), layout.futureShards());
        return withLayout(layout.permitsSplit() || next.equals(layout) ? next : layout.withSplitPermits());
    }

    /** Starts a handover to {@code shards}. */
    public ClusterView withFutureShards(ShardTable shards) {
        return withLayout(layout.withShards(layout.shards(), shards));
    }

    /** Sets the policy at an operator's request. */
    public ClusterView withUpdatedPolicy(FetchPolicy newPolicy) {
        List<FetchPolicy> replaced = Stream.concat(replacedPolicies.stream(), Stream.of(policy.policy()))
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
        int characterCount = replaced.stream()
                .map(FetchPolicy::toString)
                .mapToInt(String::length)
                .sum();
        // The first is the policy with which the cluster started, so nodes are most likely to be configured with it.
        while (replaced.size() > 2 && characterCount > MAX_REPLACED_POLICY_CHARACTERS) {
            characterCount -= replaced.remove(1).toString().length();
        }
        return withPolicy(newPolicy, List.copyOf(replaced));
    }

    /** Sets the policy from the options of the first node of a restarted cluster. */
    public ClusterView withStartupPolicy(FetchPolicy newPolicy) {
        return withPolicy(newPolicy, List.of());
    }

    ClusterView withSenders(SenderUpdate update) {
        List<RetiredLayout> updatedLayouts = new ArrayList<>();
        for (RetiredLayout retired : retiredLayouts) {
            Map<Integer, Sender> senders = new TreeMap<>(retired.senders());
            for (Registration registration : retired.layout().registrations()) {
                senders.computeIfPresent(
                        registration.id(), (id, sender) -> update.apply(retired.layout(), registration, sender));
            }
            if (!senders.isEmpty()) {
                updatedLayouts.add(new RetiredLayout(retired.layout(), senders));
            }
        }
        return new ClusterView(clusterId, version, policy, replacedPolicies, layout, updatedLayouts);
    }

    private ClusterView withPolicy(FetchPolicy newPolicy, List<FetchPolicy> newReplacedPolicies) {
        VersionedPolicy versioned = new VersionedPolicy(policy.version() + 1, newPolicy);
        ClusterView updated =
                new ClusterView(clusterId, version, versioned, newReplacedPolicies, layout, retiredLayouts);
        return newPolicy.podPatterns().equals(policy.policy().podPatterns())
                ? updated
                : updated.withLayout(layout.withNextPodPatterns());
    }

    private ClusterView withState(int id, UnaryOperator<MemberState> update) {
        return withRegistrations(listRegistrations().stream()
                .map(member -> member.id() == id ? member.withState(update.apply(member.state())) : member)
                .toList());
    }

    private ClusterView withRegistrations(List<Registration> registrations) {
        return withLayout(layout.withRegistrations(registrations));
    }

    private ClusterView withLayout(Layout changed) {
        if (changed.equals(layout)) {
            return this;
        }
        List<RetiredLayout> retired = new ArrayList<>(retiredLayouts);
        retired.add(RetiredLayout.of(layout));
        return new ClusterView(clusterId, version, policy, replacedPolicies, changed.withNextVersion(), retired);
    }
}

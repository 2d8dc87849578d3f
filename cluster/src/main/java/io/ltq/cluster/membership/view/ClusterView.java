package io.ltq.cluster.membership.view;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.RetiredLayout.Sender;
import io.ltq.fetch.FetchPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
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
 * @param lastRegistrationId no registration of this view or an earlier one has a greater id
 * @param replacedPolicies the policies that an operator replaced at run time; nodes may still start with their options
 */
public record ClusterView(
        String clusterId,
        int version,
        int lastRegistrationId,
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

    /** A silent member's last renewal, {@code heartbeat}, which began at least {@code silenceNanos} ago. */
    public record LastRenewal(Heartbeat heartbeat, long silenceNanos) {}

    public static ClusterView createEmpty(String clusterId, FetchPolicy policy) {
        return new ClusterView(clusterId, 0, 0, new VersionedPolicy(1, policy), List.of(), Layout.EMPTY, List.of());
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

    /** Returns the highest version of the peer protocol that all members support; empty without members. */
    public OptionalInt findPeerProtocolVersion() {
        return listRegistrations().stream()
                .mapToInt(member -> member.peerProtocols().maxVersion())
                .min();
    }

    /**
     * Returns this view, which was derived from {@code stored}, as its next version. No node has seen the layouts between
     * the two, so none is retired, however many changes were made.
     */
    public ClusterView toSuccessorOf(ClusterView stored) {
        int storedVersion = stored.layout.version();
        return new ClusterView(
                clusterId,
                stored.version + 1,
                lastRegistrationId,
                policy,
                replacedPolicies,
                layout.withVersion(Math.min(layout.version(), storedVersion + 1)),
                retiredLayouts.stream()
                        .filter(retired -> retired.layout().version() <= storedVersion)
                        .toList());
    }

    /**
     * Adds {@code applicants} with new ids. Each must have bound its peer port and have no request in progress. That proves
     * that every earlier registration at its address has stopped.
     */
    public ClusterView withMembers(List<Registration> applicants) {
        if (applicants.isEmpty()) {
            return this;
        }
        Predicate<Registration> isReplaced =
                other -> applicants.stream().anyMatch(applicant -> other.hasAddressOf(applicant.member()));
        List<Registration> registrations = new ArrayList<>(listRegistrations());
        registrations.removeIf(isReplaced);
        int id = lastRegistrationId;
        for (Registration applicant : applicants) {
            registrations.add(applicant.withId(++id));
        }
        return new ClusterView(clusterId, version, id, policy, replacedPolicies, layout, retiredLayouts)
                .withRegistrations(List.copyOf(registrations))
                .withSenders((retired, registration, sender) ->
                        isReplaced.test(registration) ? sender.withStopped(false) : sender);
    }

    /** Removes members that may just have renewed their leases. */
    public ClusterView withoutMembers(Set<Integer> ids) {
        return withRegistrations(listRegistrations().stream()
                .filter(registration -> !ids.contains(registration.id()))
                .toList());
    }

    /** Removes the members that have {@code renewals}, by registration id. */
    public ClusterView withoutSilentMembers(Map<Integer, LastRenewal> renewals) {
        return withoutMembers(renewals.keySet()).withSenders((retired, registration, sender) -> {
            LastRenewal renewal = renewals.get(registration.id());
            if (renewal == null) {
                return sender;
            }
            boolean heldLease = retired.version() <= renewal.heartbeat().layoutVersion();
            return heldLease
                    ? sender.withAcknowledgement(retired, renewal.heartbeat())
                            .withLeaseLimit(
                                    registration.leaseNanos() - renewal.silenceNanos(),
                                    registration.reducedLeaseNanos())
                    : null;
        });
    }

    /** Grants each member the {@link Intent} in its heartbeat, by registration id. */
    public ClusterView withIntents(Map<Integer, Heartbeat> heartbeats) {
        List<Registration> remaining = new ArrayList<>();
        for (Registration member : listRegistrations()) {
            Intent intent =
                    heartbeats.getOrDefault(member.id(), Heartbeat.INITIAL).intent();
            if (intent == null) {
                remaining.add(member);
            } else if (intent != Intent.STOP) {
                MemberState state = member.state();
                remaining.add(
                        member.withState(intent == Intent.SERVE ? state.getServingState() : state.getDrainingState()));
            }
        }
        return withRegistrations(List.copyOf(remaining)).withSenders((retired, registration, sender) -> {
            Heartbeat heartbeat = heartbeats.getOrDefault(registration.id(), Heartbeat.INITIAL);
            return heartbeat.intent() == Intent.STOP
                    ? sender.withLeaseLimit(0, 0).withStopped(heartbeat.idle())
                    : sender;
        });
    }

    /** Records under which layouts members have stopped sending, according to their heartbeats by registration id. */
    public ClusterView withAcknowledgements(Map<Integer, Heartbeat> heartbeats) {
        return withSenders((retired, registration, sender) ->
                sender.withAcknowledgement(retired, heartbeats.getOrDefault(registration.id(), Heartbeat.INITIAL)));
    }

    /** Returns the registrations of {@code nodeId} that are not known to have stopped sending under some retired layout. */
    public Set<Integer> collectUnstoppedSenderIds(String nodeId) {
        Set<Integer> ids = new HashSet<>();
        for (RetiredLayout retired : retiredLayouts) {
            for (Registration registration : retired.layout().registrations()) {
                Sender sender = retired.senders().get(registration.id());
                if (sender != null
                        && !sender.stopped()
                        && registration.member().nodeId().equals(nodeId)) {
                    ids.add(registration.id());
                }
            }
        }
        return ids;
    }

    /** Records that the processes of the removed registrations {@code ids} have ended. */
    public ClusterView withStoppedSenders(Set<Integer> ids) {
        return withSenders((retired, registration, sender) ->
                ids.contains(registration.id()) ? sender.withStopped(false) : sender);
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
            Map<Integer, Sender> senders = new HashMap<>(retired.senders());
            for (Registration registration : retired.layout().registrations()) {
                senders.computeIfPresent(
                        registration.id(), (id, sender) -> update.apply(retired.layout(), registration, sender));
            }
            if (!senders.isEmpty()) {
                updatedLayouts.add(new RetiredLayout(retired.layout(), senders));
            }
        }
        return new ClusterView(
                clusterId, version, lastRegistrationId, policy, replacedPolicies, layout, updatedLayouts);
    }

    private ClusterView withPolicy(FetchPolicy newPolicy, List<FetchPolicy> newReplacedPolicies) {
        VersionedPolicy versioned = new VersionedPolicy(policy.version() + 1, newPolicy);
        ClusterView updated = new ClusterView(
                clusterId, version, lastRegistrationId, versioned, newReplacedPolicies, layout, retiredLayouts);
        return newPolicy.podPatterns().equals(policy.policy().podPatterns())
                ? updated
                : updated.withLayout(layout.withNextPodPatterns());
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
        return new ClusterView(
                clusterId,
                version,
                lastRegistrationId,
                policy,
                replacedPolicies,
                changed.withVersion(layout.version() + 1),
                retired);
    }
}

package io.ltq.cluster.membership;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.ViewPlanner.Proposal;
import io.ltq.cluster.membership.balance.MemberLoad;
import io.ltq.cluster.membership.balance.ShardDemand;
import io.ltq.cluster.membership.balance.ShardPlanner;
import io.ltq.cluster.membership.view.ClockDrift;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.PermitTable;
import io.ltq.cluster.membership.view.Registration;
import io.ltq.cluster.membership.view.RouteReport;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.RouteMonitor;
import io.ltq.fetch.RouteMonitor.Scope;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's membership as a state machine over a {@link ClusterStore} and a clock: it renews the lease, follows the
 * view and proposes changes to it. Every step is derived from the current view, so a failed or lost operation needs no
 * handling: the next tick plans it again.
 *
 * <p>Confined to the membership thread, except for {@link #hasSlowNetwork} and the getters.
 */
final class MembershipProtocol {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipProtocol.class);
    private static final int NO_REGISTRATION = -1;

    /** The life cycle of the process, in order. */
    private enum Phase {
        STARTING,
        RUNNING,
        DRAINING,
        STOPPED
    }

    private final JoinPlanner joinPlanner;
    private final long leaseNanos;
    private final ClusterStore store;
    private final TimeSource time;
    private final Consumer<ClusterView> viewListener;
    private final LeaseAuthority authority;
    private final PartitionResolver partitions;
    private final RejoinBackoff rejoinBackoff;
    private final SlowNetworkDetector slowNetwork;
    private final ClockSkewDetector clockSkew;
    private final ShardPlanner shardPlanner = new ShardPlanner();
    private final PolicyUpdates policyUpdates = new PolicyUpdates();
    private final CompletableFuture<Void> joined = new CompletableFuture<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private final CompletableFuture<Void> left = new CompletableFuture<>();
    private final AtomicLong removedMemberCount = new AtomicLong();
    private final AtomicLong rejoinCount = new AtomicLong();
    private Supplier<CompletableFuture<Void>> sendBarrier = CompletableFuture::new;
    private FailureDetector detector;
    private LateRenewalDetector lateRenewals;
    private List<RouteFailureDetector> routeDetectors = List.of();
    private Phase phase = Phase.STARTING;
    private int acknowledgedLayoutVersion = -1;
    private int lastRegistrationId = NO_REGISTRATION;

    MembershipProtocol(
            JoinPlanner joinPlanner, ClusterStore store, TimeSource time, Consumer<ClusterView> viewListener) {
        this.joinPlanner = joinPlanner;
        this.leaseNanos = joinPlanner.config().lease().toNanos();
        this.partitions = new PartitionResolver(leaseNanos);
        this.rejoinBackoff = new RejoinBackoff(time.getNanos());
        this.slowNetwork = new SlowNetworkDetector(time.getNanos());
        this.clockSkew = new ClockSkewDetector(time.getNanos());
        this.store = store;
        this.time = time;
        this.viewListener = viewListener;
        this.detector = new FailureDetector(joinPlanner.config(), time.getNanos());
        this.lateRenewals = new LateRenewalDetector(joinPlanner.config(), time.getNanos());
        ClusterView placeholder = ClusterView.createEmpty("", joinPlanner.startupPolicy());
        this.authority = new LeaseAuthority(
                new PermitTable(placeholder, joinPlanner.self(), null, leaseNanos, time.getNanos()), time.getNanos());
    }

    LeaseAuthority getAuthority() {
        return authority;
    }

    ShardDemand getDemand() {
        return shardPlanner.getDemand();
    }

    /** A node that is slow from its start joins first, so that its start completes. */
    boolean hasSlowNetwork() {
        return slowNetwork.isSelfSlow() && joined.isDone();
    }

    MembershipStatistics getStatistics() {
        return new MembershipStatistics(
                getView().version(), authority.getExpiryCount(), removedMemberCount.get(), rejoinCount.get());
    }

    /** The futures of {@code barrier} must complete on the membership thread. The caller then starts the ticks. */
    CompletableFuture<Void> joinCluster(Supplier<CompletableFuture<Void>> barrier) {
        sendBarrier = barrier;
        return joined;
    }

    /** {@code thread} must run its tasks on the membership thread. */
    void monitorRoutes(RouteMonitor monitor, Executor thread) {
        routeDetectors = Stream.of(Scope.values())
                .map(scope -> new RouteFailureDetector(monitor, scope, thread, time.getNanos()))
                .toList();
    }

    CompletableFuture<Void> handOverPods() {
        advancePhase(Phase.DRAINING);
        return drained;
    }

    CompletableFuture<Void> leaveCluster() {
        authority.revokeLease();
        sendBarrier.get().thenRun(() -> advancePhase(Phase.STOPPED));
        return left;
    }

    CompletableFuture<Boolean> updatePolicy(int expectedVersion, FetchPolicy policy) {
        return policyUpdates.addRequest(expectedVersion, policy, time.getNanos());
    }

    void reportUnreachable(Member member) {
        partitions.recordUnreachable(member, time.getNanos());
    }

    void reportLoads(Map<Member, MemberLoad> loads) {
        shardPlanner.recordLoads(getView(), loads);
    }

    /** Must be called once per renewal interval. */
    void runTick() {
        if (left.isDone()) {
            return;
        }
        completeFutures();
        if (getView().clusterId().isEmpty()) {
            refreshView();
        } else {
            renewLease();
            readHeartbeats();
        }
    }

    void refreshView() {
        handleSuccess(store.readView(), this::adoptView);
    }

    /** A node that is not a member writes too: the rejection shows that the coordinators have a quorum. */
    private void renewLease() {
        PermitTable table = authority.getTable();
        ClusterView view = table.getView();
        Registration self = table.getSelf();
        long startNanos = time.getNanos();
        Map<Scope, RouteReport> routeReports = new EnumMap<>(Scope.class);
        routeDetectors.forEach(routes -> routes.addReport(routeReports));
        Heartbeat heartbeat = new Heartbeat(
                view.layout().version(),
                acknowledgedLayoutVersion,
                partitions.getUnreachableIds(view, startNanos),
                lateRenewals.isSelfLate(),
                slowNetwork.getRoundTripMillis(),
                authority.isIdle(startNanos),
                time.getEpochMillis(),
                routeReports);
        handleSuccess(store.writeHeartbeat(view, self == null ? NO_REGISTRATION : self.id(), heartbeat), accepted -> {
            detector.recordQuorumResponse(time.getNanos());
            lateRenewals.recordRenewal(startNanos, time.getNanos());
            slowNetwork.recordRenewal(time.getNanos() - startNanos);
            if (accepted) {
                authority.extendLease(
                        table, startNanos + leaseNanos - ClockDrift.computeMarginNanos(leaseNanos), time.getNanos());
            } else if (view.equals(getView())) {
                // While the view keeps changing, a slow member might otherwise have no write accepted and look silent.
                if (self != null) {
                    store.writeUnleasedHeartbeat(view, self.id(), heartbeat.withUnknownLayout());
                }
                refreshView();
            }
        });
    }

    private void readHeartbeats() {
        ClusterView view = getView();
        List<Integer> ids = slowNetwork.needsAllHeartbeats()
                        || clockSkew.needsAllHeartbeats()
                        || routeDetectors.stream().anyMatch(RouteFailureDetector::needsAllHeartbeats)
                ? view.listRegistrationIds()
                : createPlanner()
                        .selectMonitoredIds(
                                routeDetectors.stream().anyMatch(RouteFailureDetector::hasUnreachableOrigins));
        handleSuccess(store.readHeartbeats(view, ids), heartbeats -> {
            if (isCurrentCluster(view)) {
                detector.recordHeartbeats(getView(), heartbeats, time.getNanos());
                Map<Integer, Heartbeat> current = detector.getCurrentHeartbeats();
                int memberCount = getView().listRegistrations().size();
                lateRenewals.recordHeartbeats(current, memberCount, time.getNanos());
                slowNetwork.recordHeartbeats(current.values(), memberCount, time.getNanos());
                Registration self = authority.getTable().getSelf();
                int selfId = self == null ? NO_REGISTRATION : self.id();
                clockSkew.recordHeartbeats(current, selfId, memberCount, time.getEpochMillis(), time.getNanos());
                routeDetectors.forEach(
                        routes -> routes.recordHeartbeats(current, selfId, memberCount, time.getNanos()));
                Proposal removal = createPlanner().planRemoval();
                submitProposal(removal != null ? removal : new Proposal(planOwnChanges()));
            }
        });
    }

    private void adoptView(ClusterView view) {
        PermitTable previous = isCurrentCluster(view) ? authority.getTable() : null;
        if (previous == null) {
            detector = new FailureDetector(joinPlanner.config(), time.getNanos());
            lateRenewals = new LateRenewalDetector(joinPlanner.config(), time.getNanos());
            acknowledgedLayoutVersion = -1;
        } else if (view.version() <= previous.getView().version()) {
            return;
        } else {
            detector.recordViewChange(previous.getView(), view, time.getNanos());
        }
        PermitTable table = new PermitTable(view, joinPlanner.self(), previous, leaseNanos, time.getNanos());
        authority.setTable(table);
        viewListener.accept(view);
        Registration self = table.getSelf();
        if (self != null) {
            recordRegistration(self);
            renewLease();
        } else if (previous != null && previous.getSelf() != null) {
            rejoinBackoff.recordRemoval(time.getNanos());
        }
        if (view.layout().version() > acknowledgedLayoutVersion) {
            sendBarrier.get().thenRun(() -> acknowledgeLayout(view));
        }
    }

    private void recordRegistration(Registration self) {
        if (lastRegistrationId != NO_REGISTRATION && lastRegistrationId != self.id()) {
            rejoinCount.incrementAndGet();
        }
        lastRegistrationId = self.id();
        advancePhase(Phase.RUNNING);
    }

    /** Publishes the acknowledgement at once, because it shortens the wait of the next owners. */
    private void acknowledgeLayout(ClusterView view) {
        if (isCurrentCluster(view)) {
            acknowledgedLayoutVersion =
                    Math.max(acknowledgedLayoutVersion, view.layout().version());
            renewLease();
        }
    }

    private ClusterView planOwnChanges() {
        Registration self = authority.getTable().getSelf();
        if (self == null) {
            return planJoin();
        }
        ClusterView view = policyUpdates.applyRequest(createPlanner().planMaintenance(shardPlanner));
        return switch (phase) {
            case STARTING, RUNNING ->
                shouldHandOverPods() ? view.withDrainingMember(self.id()) : view.withServingMember(self.id());
            case DRAINING -> view.withDrainingMember(self.id());
            case STOPPED -> view.withoutStoppedMember(self.id(), authority.isIdle(time.getNanos()));
        };
    }

    /** As in {@link #hasSlowNetwork}, the node joins first. */
    private boolean shouldHandOverPods() {
        return joined.isDone()
                && (slowNetwork.isSelfSlow()
                        || clockSkew.isSelfSkewed()
                        || routeDetectors.stream().anyMatch(RouteFailureDetector::isSelfUnrouted));
    }

    private ClusterView planJoin() {
        ClusterView view = getView();
        if (phase == Phase.STARTING) {
            try {
                return joinPlanner.planFirstJoin(view, detector);
            } catch (IllegalStateException e) {
                advancePhase(Phase.STOPPED);
                joined.completeExceptionally(e);
            }
        }
        // A node whose peers or event loops still do not respond, or whose renewals are late, would only be removed
        // again.
        boolean recovered = acknowledgedLayoutVersion == view.layout().version()
                && !lateRenewals.isSelfLate()
                && partitions.getUnreachableIds(view, time.getNanos()).isEmpty();
        return phase == Phase.STOPPED || !recovered || !rejoinBackoff.allowsRejoin(time.getNanos())
                ? view
                : joinPlanner.planRejoin(view, phase == Phase.DRAINING ? MemberState.DRAINED : MemberState.JOINING);
    }

    private void submitProposal(Proposal proposal) {
        if (proposal.view().equals(getView())) {
            return;
        }
        ClusterView next = proposal.view().withNextVersion();
        handleSuccess(store.replaceView(getView(), next, proposal.expectedHeartbeatVersions()), replaced -> {
            if (replaced) {
                proposal.removalReasons().forEach(reason -> LOG.warn("Removed a member: {}", reason));
                removedMemberCount.addAndGet(proposal.removalReasons().size());
                adoptView(next);
            }
        });
    }

    private void completeFutures() {
        Registration self = authority.getTable().getSelf();
        if (self != null && self.state() == MemberState.ACTIVE && authority.hasLease(time.getNanos())) {
            joined.complete(null);
        }
        if (phase.compareTo(Phase.DRAINING) >= 0
                && (self == null
                        || self.state() == MemberState.DRAINED
                        || getView().areAllMembersDraining())) {
            drained.complete(null);
        }
        if (phase == Phase.STOPPED && self == null) {
            left.complete(null);
        }
        policyUpdates.completeRequests(getView().policy(), time.getNanos());
    }

    private void advancePhase(Phase next) {
        if (next.compareTo(phase) > 0) {
            phase = next;
        }
    }

    private ViewPlanner createPlanner() {
        return new ViewPlanner(authority.getTable(), detector, lateRenewals, partitions, time.getNanos());
    }

    private ClusterView getView() {
        return authority.getTable().getView();
    }

    private boolean isCurrentCluster(ClusterView view) {
        return view.clusterId().equals(getView().clusterId());
    }

    private static <T> void handleSuccess(CompletableFuture<T> operation, Consumer<T> handler) {
        operation.thenAccept(result -> {
            try {
                handler.accept(result);
            } catch (RuntimeException e) {
                LOG.error("Cannot process a response of the coordinators", e);
            }
        });
    }
}

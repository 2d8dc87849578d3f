package io.ltq.cluster.membership;

import static io.ltq.cluster.membership.view.Registration.NO_ID;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.ClusterStore.StoredHeartbeat;
import io.ltq.cluster.membership.balance.MemberLoad;
import io.ltq.cluster.membership.balance.ShardDemand;
import io.ltq.cluster.membership.balance.ShardPlanner;
import io.ltq.cluster.membership.view.ClockDrift;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Heartbeat;
import io.ltq.cluster.membership.view.Intent;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.PermitTable;
import io.ltq.cluster.membership.view.Registration;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.RouteMonitor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's membership as a state machine over a {@link ClusterStore} and a clock: it renews the lease, follows the
 * view, asks the {@link Supervisor} for changes and acts as it when due. Every step is derived from the current view, so a failed or lost operation needs no
 * handling: the next tick plans it again.
 *
 * <p>Confined to the membership thread, except for {@link #hasSlowNetwork} and the getters.
 */
final class MembershipProtocol {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipProtocol.class);

    /** Of the members that rule out a first join, this many are read. One that renews its lease decides. */
    private static final int MONITORED_CONFLICT_COUNT = 3;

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
    private final UnreachablePeers unreachablePeers = new UnreachablePeers();
    private final RejoinBackoff rejoinBackoff;
    private final SelfDiagnosis diagnosis;
    private final ShardPlanner shardPlanner = new ShardPlanner();
    private final PolicyUpdates policyUpdates = new PolicyUpdates();
    private final DeadNodeDeclarations deadNodes = new DeadNodeDeclarations();
    private final CompletableFuture<Void> joined = new CompletableFuture<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private final CompletableFuture<Void> left = new CompletableFuture<>();
    private final AtomicLong removedMemberCount = new AtomicLong();
    private final AtomicLong rejoinCount = new AtomicLong();
    private Supplier<CompletableFuture<Void>> sendBarrier = CompletableFuture::new;
    private Supervisor supervisor;
    private SuccessionOrder order;
    private Phase phase = Phase.STARTING;
    private int acknowledgedLayoutVersion = -1;
    private int lastRegistrationId = NO_ID;

    MembershipProtocol(
            JoinPlanner joinPlanner, ClusterStore store, TimeSource time, Consumer<ClusterView> viewListener) {
        this.joinPlanner = joinPlanner;
        this.leaseNanos = joinPlanner.config().lease().toNanos();
        this.rejoinBackoff = new RejoinBackoff(time.getNanos());
        this.diagnosis = new SelfDiagnosis(time);
        this.store = store;
        this.time = time;
        this.viewListener = viewListener;
        this.supervisor = new Supervisor(joinPlanner.config(), shardPlanner, time.getNanos());
        ClusterView placeholder = ClusterView.createEmpty("", joinPlanner.startupPolicy());
        this.order = new SuccessionOrder(placeholder, NO_ID);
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
        return diagnosis.hasSlowNetwork() && joined.isDone();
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
        diagnosis.monitorRoutes(monitor, thread);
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

    CompletableFuture<Boolean> declareDead(String nodeId) {
        return deadNodes.addDeclaration(getView(), nodeId, time.getNanos());
    }

    void reportUnreachable(Member member) {
        unreachablePeers.recordUnreachable(member, time.getNanos());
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

    /** A node that is not a member checks its view instead: the response shows that the coordinators have a quorum. */
    private void renewLease() {
        PermitTable table = authority.getTable();
        ClusterView view = table.getView();
        Registration self = table.getSelf();
        long startNanos = time.getNanos();
        Heartbeat heartbeat = createHeartbeat(view, startNanos);
        handleSuccess(
                self == null ? store.checkView(view) : store.writeHeartbeat(view, self.id(), heartbeat), accepted -> {
                    supervisor.getDetector().recordQuorumResponse(time.getNanos());
                    supervisor.getLateRenewals().recordRenewal(startNanos, time.getNanos());
                    diagnosis.recordRenewal(time.getNanos() - startNanos);
                    if (accepted && self != null) {
                        authority.extendLease(
                                table,
                                startNanos + leaseNanos - ClockDrift.computeMarginNanos(leaseNanos),
                                time.getNanos());
                    } else if (!accepted && view.equals(getView())) {
                        // While the view keeps changing, a slow member might otherwise have no write accepted and look
                        // silent.
                        if (self != null) {
                            store.writeUnleasedHeartbeat(view, self.id(), heartbeat.withUnknownLayout());
                        }
                        refreshView();
                    }
                });
    }

    private Heartbeat createHeartbeat(ClusterView view, long nowNanos) {
        return new Heartbeat(
                view.layout().version(),
                acknowledgedLayoutVersion,
                unreachablePeers.collectIds(view, supervisor.getPartitions().getPublicationDelayNanos(), nowNanos),
                supervisor.getLateRenewals().isSelfLate(),
                diagnosis.getRoundTripMillis(),
                authority.isIdle(nowNanos),
                time.getEpochMillis(),
                diagnosis.createRouteReports(),
                getIntent());
    }

    /** As in {@link #hasSlowNetwork}, the node joins first. */
    private Intent getIntent() {
        return switch (phase) {
            case STARTING, RUNNING -> joined.isDone() && diagnosis.shouldHandOverPods() ? Intent.DRAIN : Intent.SERVE;
            case DRAINING -> Intent.DRAIN;
            case STOPPED -> Intent.STOP;
        };
    }

    private void readHeartbeats() {
        ClusterView view = getView();
        Set<Integer> ids = new LinkedHashSet<>(supervisor.selectMonitoredIds(order));
        ids.addAll(diagnosis.selectNextIds(order));
        if (phase == Phase.STARTING) {
            joinPlanner.listConflicts(view).stream()
                    .limit(MONITORED_CONFLICT_COUNT)
                    .map(Registration::id)
                    .forEach(ids::add);
        }
        CompletableFuture<Map<Integer, StoredHeartbeat>> heartbeatRead = store.readHeartbeats(view, List.copyOf(ids));
        CompletableFuture<List<JoinRequest>> requestRead = supervisor.isActive(order) && getSelfId() != NO_ID
                ? store.readJoinRequests(view).exceptionally(failure -> List.of())
                : CompletableFuture.completedFuture(List.of());
        handleSuccess(heartbeatRead, heartbeats -> {
            if (isCurrentCluster(view)) {
                supervisor.recordHeartbeats(getView(), order, heartbeats, time.getNanos());
                diagnosis.recordHeartbeats(supervisor.getDetector().getCurrentHeartbeats(), order, getSelfId());
                handleSuccess(requestRead, requests -> submitProposal(planView(view, requests)));
            }
        });
    }

    private void adoptView(ClusterView view) {
        PermitTable previous = isCurrentCluster(view) ? authority.getTable() : null;
        if (previous == null) {
            supervisor = new Supervisor(joinPlanner.config(), shardPlanner, time.getNanos());
            acknowledgedLayoutVersion = -1;
        } else if (view.version() <= previous.getView().version()) {
            return;
        } else {
            supervisor.getDetector().recordViewChange(previous.getView(), view, time.getNanos());
        }
        PermitTable table = new PermitTable(view, joinPlanner.self(), previous, leaseNanos, time.getNanos());
        authority.setTable(table);
        order = new SuccessionOrder(view, getSelfId());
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
        if (previous == null) {
            readHeartbeats();
        }
    }

    private void recordRegistration(Registration self) {
        if (lastRegistrationId != NO_ID && lastRegistrationId != self.id()) {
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

    /** {@code requests} were read under {@code readView}. */
    private Proposal planView(ClusterView readView, List<JoinRequest> requests) {
        if (!isCurrentCluster(readView)) {
            return new Proposal(getView());
        }
        List<JoinRequest> admissible = JoinRequest.selectAdmissible(requests, getView());
        requests.stream()
                .filter(request -> !admissible.contains(request))
                .forEach(obsolete -> store.deleteJoinRequest(readView, obsolete));
        boolean isSupervisor = supervisor.isActive(order);
        Proposal proposal = isSupervisor
                ? supervisor.planView(authority.getTable(), admissible, collectUnreachableIds(), time.getNanos())
                : new Proposal(getView());
        if (!proposal.removalReasons().isEmpty()) {
            return proposal;
        }
        return new Proposal(
                getSelfId() == NO_ID
                        ? planJoin(isSupervisor)
                        : deadNodes.applyDeclarations(policyUpdates.applyRequest(proposal.view())));
    }

    /** Asks the supervisor for the join. Without a healthy member this node is one, and returns the view with itself. */
    private ClusterView planJoin(boolean isSupervisor) {
        ClusterView view = getView();
        if (!(phase == Phase.STARTING ? checkFirstJoin(view) : allowsRejoin(view))) {
            return view;
        }
        Registration applicant =
                joinPlanner.createApplicant(phase == Phase.DRAINING ? MemberState.DRAINED : MemberState.JOINING);
        boolean newPolicy = phase == Phase.STARTING && joinPlanner.hasNewPolicy(view);
        if (isSupervisor) {
            return (newPolicy ? view.withStartupPolicy(joinPlanner.startupPolicy()) : view)
                    .withMembers(List.of(applicant));
        }
        if (!newPolicy) {
            store.addJoinRequest(
                    view,
                    new JoinRequest(
                            applicant, view.lastRegistrationId(), view.policy().version()));
        }
        return view;
    }

    /** Returns whether no member conflicts with this node, and fails the join if a running one does. */
    private boolean checkFirstJoin(ClusterView view) {
        List<Registration> conflicts = joinPlanner.listConflicts(view);
        conflicts.stream()
                .filter(conflict -> supervisor.getDetector().hasRenewed(conflict.id()))
                .findFirst()
                .ifPresent(conflict -> {
                    advancePhase(Phase.STOPPED);
                    joined.completeExceptionally(
                            new IllegalStateException(joinPlanner.describeConflict(view, conflict)));
                });
        return conflicts.isEmpty();
    }

    /** A node whose peers or event loops still do not respond, or whose renewals are late, would only be removed again. */
    private boolean allowsRejoin(ClusterView view) {
        return phase != Phase.STOPPED
                && acknowledgedLayoutVersion == view.layout().version()
                && !supervisor.getLateRenewals().isSelfLate()
                && collectUnreachableIds().isEmpty()
                && rejoinBackoff.allowsRejoin(time.getNanos())
                && joinPlanner.allowsRejoin(view);
    }

    private void submitProposal(Proposal proposal) {
        if (proposal.view().equals(getView())) {
            return;
        }
        ClusterView next = proposal.view().toSuccessorOf(getView());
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
        deadNodes.completeDeclarations(getView(), time.getNanos());
    }

    private void advancePhase(Phase next) {
        if (next.compareTo(phase) > 0) {
            phase = next;
        }
    }

    private Set<Integer> collectUnreachableIds() {
        return unreachablePeers.collectIds(getView(), 0, time.getNanos());
    }

    private int getSelfId() {
        Registration self = authority.getTable().getSelf();
        return self == null ? NO_ID : self.id();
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

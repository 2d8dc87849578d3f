package io.ltq.cluster.membership;

import io.ltq.cluster.Member;
import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.cluster.membership.balance.MemberLoad;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.ProtocolRange;
import io.ltq.cluster.membership.view.Registration;
import io.ltq.cluster.membership.view.VersionedPolicy;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.RouteMonitor;
import io.ltq.fetch.pod.PodLocator;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the membership protocol against the coordinators. It has its own thread, so that busy event loops cannot delay a
 * lease renewal. Thread-safe; no method blocks, and callbacks on the returned futures must not block either.
 */
public final class ZooKeeperMembership implements Membership, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperMembership.class);

    private final JoinPlanner settings;
    private final TimeSource time;
    private final ScheduledExecutorService thread;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final ClusterStore store;
    private final MembershipProtocol protocol;
    private final LeaseAuthority authority;
    private volatile List<Member> members = List.of();
    private volatile VersionedPolicy policy;
    private volatile OptionalInt peerProtocolVersion = OptionalInt.empty();
    private volatile boolean allPeersResponding;

    /**
     * {@code startupPolicy} comes from this node's options; docs/operations/pods.md says when the cluster adopts it.
     *
     * @throws IllegalArgumentException if {@code startupPolicy} is too large
     */
    public ZooKeeperMembership(
            Member self,
            FetchPolicy startupPolicy,
            MembershipConfig config,
            ProtocolRange peerProtocols,
            CoordinatorClients clients,
            TimeSource time) {
        this(
                new JoinPlanner(self, startupPolicy, config, peerProtocols),
                time,
                new ScheduledThreadPoolExecutor(
                        1,
                        new DefaultThreadFactory("ltq-membership", true, Thread.MAX_PRIORITY),
                        new ThreadPoolExecutor.DiscardPolicy()),
                owner -> new ZooKeeperClusterStore(
                        new CoordinatorSessions(clients, owner.thread, time, owner::refreshView), owner::getPolicy));
    }

    ZooKeeperMembership(
            JoinPlanner settings,
            TimeSource time,
            ScheduledExecutorService thread,
            Function<ZooKeeperMembership, ClusterStore> storeFactory) {
        ZnodeCodec.validatePolicySize(settings.startupPolicy());
        this.settings = settings;
        this.time = time;
        this.thread = thread;
        this.policy = new VersionedPolicy(0, settings.startupPolicy());
        this.store = storeFactory.apply(this);
        this.protocol = new MembershipProtocol(settings, store, time, this::publishView);
        this.authority = protocol.getAuthority();
    }

    /**
     * Joins the cluster. The node must have bound its peer port: that proves that its predecessor there has stopped.
     *
     * @param sendBarrier returns a future that completes once no request of a shard without permits is between its
     *     permit check and the socket write
     * @return completes when this node owns its shards; fails with an {@link IllegalStateException} if a running node
     *     has the same id or no common peer protocol version, or if this node's policy is unknown to a running cluster
     */
    public CompletableFuture<Void> joinCluster(Supplier<CompletableFuture<Void>> sendBarrier) {
        return callProtocol(() -> {
            long intervalNanos = settings.config().getRenewalInterval().toNanos();
            thread.scheduleWithFixedDelay(this::runTick, 0, intervalNanos, TimeUnit.NANOSECONDS);
            return protocol.joinCluster(() -> sendBarrier.get().thenRunAsync(() -> {}, thread));
        });
    }

    /** Makes this node hand over its pods while {@code monitor} cannot connect to origins to which another member can. */
    public void monitorRoutes(RouteMonitor monitor) {
        thread.execute(() -> protocol.monitorRoutes(monitor, thread));
    }

    /** Passes this node's shards to the other members without interrupting their pods. The node stays a member. */
    public CompletableFuture<Void> handOverPods() {
        return callProtocol(protocol::handOverPods);
    }

    /** Gives up the lease for good and removes this node from the members. Call it only after {@link #joinCluster}. */
    public CompletableFuture<Void> leaveCluster() {
        return callProtocol(protocol::leaveCluster);
    }

    /**
     * Replaces version {@code expectedVersion} of the policy on all nodes. New pod patterns pause fetching for about 4 s.
     *
     * @return false if that version is not the current one; fails with {@code unavailable} without a quorum
     * @throws IllegalArgumentException if {@code newPolicy} is invalid or too large
     */
    public CompletableFuture<Boolean> updatePolicy(int expectedVersion, FetchPolicy newPolicy) {
        ZnodeCodec.validatePolicySize(newPolicy);
        FetchPolicy validated = PodLocator.of(newPolicy).getPolicy();
        return callProtocol(() -> protocol.updatePolicy(expectedVersion, validated));
    }

    /**
     * Frees the permit that the pods of the removed node {@code nodeId} hold back. The caller knows that its process has ended.
     *
     * @return whether one was held back; fails with {@code invalid_request} for a member, and {@code unavailable} without a quorum
     */
    public CompletableFuture<Boolean> declareDead(String nodeId) {
        return callProtocol(() -> protocol.declareDead(nodeId));
    }

    /** Reports the members' loads. The supervisor balances the shards by them; expected once per second. */
    public void reportLoads(Map<Member, MemberLoad> loads) {
        thread.execute(() -> protocol.reportLoads(loads));
    }

    @Override
    public void countRequest(int shard) {
        protocol.getDemand().countRequest(shard);
    }

    /** Returns the number of shards that this node owns. */
    public long countOwnShards() {
        return IntStream.range(0, SHARD_COUNT)
                .filter(shard -> getSelf().equals(getOwner(shard)))
                .count();
    }

    @Override
    public boolean hasSlowNetwork() {
        return protocol.hasSlowNetwork();
    }

    public VersionedPolicy getVersionedPolicy() {
        return policy;
    }

    public MembershipStatistics getStatistics() {
        return protocol.getStatistics();
    }

    /** Permits that a successor holds in advance are not offered, so that queued requests move on to the owner. */
    @Override
    public PermitGrant getPermitGrant(int shard, long nowNanos) {
        return isOwnedElsewhere(shard) ? PermitGrant.NONE : authority.getPermitGrant(shard, nowNanos);
    }

    @Override
    public boolean allowsBuffering(int shard, long nowNanos) {
        return !isOwnedElsewhere(shard) && authority.allowsBuffering(shard, nowNanos);
    }

    @Override
    public boolean hasFormerOwners(long nowNanos) {
        return authority.hasFormerOwners(nowNanos);
    }

    @Override
    public int countFormerRequests(int shard, long sinceNanos) {
        return authority.countFormerRequests(shard, sinceNanos);
    }

    @Override
    public boolean isOwnedElsewhere(int shard) {
        Member owner = authority.getTable().isOwnShard(shard) ? null : getOwner(shard);
        return owner != null && !owner.equals(getSelf());
    }

    @Override
    public Member getSelf() {
        return settings.self();
    }

    @Override
    public List<Member> getMembers() {
        return members;
    }

    @Override
    public @Nullable Member getOwner(int shard) {
        return authority.getTable().getOwner(shard);
    }

    @Override
    public OptionalInt findPeerProtocolVersion() {
        return peerProtocolVersion;
    }

    @Override
    public FetchPolicy getPolicy() {
        return policy.policy();
    }

    @Override
    public boolean hasLease() {
        return authority.hasLease(time.getNanos());
    }

    @Override
    public boolean mayBeCutOff() {
        return !allPeersResponding && !hasLease();
    }

    @Override
    public void reportPeerContact(boolean allResponding) {
        allPeersResponding = allResponding;
    }

    @Override
    public void reportUnreachable(Member member) {
        thread.execute(() -> protocol.reportUnreachable(member));
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Stops renewing the lease. Unless the node has left the cluster, its peers treat this as a crash. */
    @Override
    public void close() {
        thread.execute(() -> {
            store.close();
            thread.shutdownNow();
        });
    }

    private <T> CompletableFuture<T> callProtocol(Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(call, thread).thenCompose(Function.identity());
    }

    private void refreshView() {
        protocol.refreshView();
    }

    /** An exception must not escape, because it would cancel all later ticks. */
    private void runTick() {
        try {
            protocol.runTick();
        } catch (RuntimeException e) {
            LOG.error("Cannot renew the lease", e);
        }
    }

    private void publishView(ClusterView view) {
        peerProtocolVersion = view.findPeerProtocolVersion();
        List<Member> newMembers =
                view.listRegistrations().stream().map(Registration::member).toList();
        if (!newMembers.equals(members)) {
            members = newMembers;
            LOG.info("Members: {}", newMembers.stream().map(Member::nodeId).toList());
        }
        if (!view.policy().equals(policy)) {
            policy = view.policy();
            if (!policy.policy().isEquivalentTo(settings.startupPolicy())
                    && view.replacedPolicies().stream().anyMatch(settings.startupPolicy()::isEquivalentTo)) {
                LOG.warn("An operator has replaced this node's pod options with {}; update its configuration", policy);
            }
        }
        listeners.forEach(Runnable::run);
    }
}

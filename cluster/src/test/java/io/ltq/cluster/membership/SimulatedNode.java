package io.ltq.cluster.membership;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.PermitTable;
import io.ltq.cluster.membership.view.Registration;
import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One process: the real membership protocol and a simulated fetcher, on a clock with an arbitrary origin. */
final class SimulatedNode implements TimeSource {
    private static final Instant START_TIME = Instant.parse("2027-01-01T00:00:00Z");

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final Member member;
    private final long clockOffsetNanos;
    private final MembershipProtocol protocol;
    private final SimulatedSender sender;
    private final CompletableFuture<Void> joined;
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private int pauseCount;
    private int disconnectCount;
    private Duration packetDelay = Duration.ZERO;
    private Duration wallClockSkew = Duration.ZERO;
    private boolean killed;

    SimulatedNode(SimulatedCluster cluster, JoinPlanner settings) {
        this.cluster = cluster;
        simulation = cluster.getSimulation();
        member = settings.self();
        clockOffsetNanos = simulation.getRandom().nextBoolean()
                ? simulation.getRandom().nextLong()
                : Long.MAX_VALUE - simulation.drawDuration(60_000).toNanos();
        ClusterStore store =
                cluster.getCoordinator().createClient(this::runTask, () -> packetDelay, () -> disconnectCount == 0);
        protocol = new MembershipProtocol(settings, store, this, view -> {});
        sender = new SimulatedSender(simulation, protocol.getAuthority(), this, cluster::recordArrival);
        joined = protocol.joinCluster(() -> sender.awaitBarrier().thenRunAsync(() -> {}, this::runTask));
        repeatTask(settings.config().getRenewalInterval(), protocol::runTick);
        repeatTask(Duration.ofMillis(25), sender::sendRequests);
        repeatTask(Duration.ofMillis(100), this::reportUnreachableMembers);
    }

    @Override
    public long getNanos() {
        return simulation.getNanos() + clockOffsetNanos;
    }

    @Override
    public long getEpochMillis() {
        return START_TIME.plusNanos(simulation.getNanos()).plus(wallClockSkew).toEpochMilli();
    }

    void setWallClockSkew(Duration skew) {
        wallClockSkew = skew;
    }

    Member getMember() {
        return member;
    }

    MembershipProtocol getProtocol() {
        return protocol;
    }

    CompletableFuture<Void> getJoinFuture() {
        return joined;
    }

    boolean isKilled() {
        return killed;
    }

    /** Returns the permits with which this node serves {@code pod}: 0 unless it runs and is the owner. */
    int getOwnerPermitCount(int pod) {
        PermitTable table = protocol.getAuthority().getTable();
        int shard = SimulatedSender.getShard(pod, table.getView().policy().policy());
        boolean serving = !killed && pauseCount == 0 && member.equals(table.getOwner(shard));
        return serving
                ? protocol.getAuthority().getPermitGrant(shard, getNanos()).permitCount()
                : 0;
    }

    void kill() {
        killed = true;
    }

    void pauseProcess(Duration duration) {
        pauseEventLoops(duration);
        pauseCount++;
        simulation.schedule(duration, () -> {
            pauseCount--;
            List<Runnable> tasks = List.copyOf(deferredTasks);
            deferredTasks.clear();
            tasks.forEach(this::runTask);
        });
    }

    void pauseEventLoops(Duration duration) {
        sender.suspend();
        simulation.schedule(duration, () -> {
            if (!killed) {
                sender.resume();
            }
        });
    }

    void disconnectFromCoordinator(Duration duration) {
        disconnectCount++;
        simulation.schedule(duration, () -> disconnectCount--);
    }

    /** Delays what this node sends to pods and coordinators. */
    void delayPackets(Duration delay, Duration duration) {
        setPacketDelay(delay);
        simulation.schedule(duration, () -> setPacketDelay(Duration.ZERO));
    }

    void runTask(Runnable task) {
        if (pauseCount > 0) {
            deferredTasks.add(task);
        } else if (!killed) {
            task.run();
        }
    }

    void setPacketDelay(Duration delay) {
        packetDelay = delay;
        sender.setPacketDelay(delay);
    }

    private void repeatTask(Duration interval, Runnable task) {
        simulation.schedule(
                interval.plus(simulation.drawDuration(2)),
                () -> runTask(() -> {
                    task.run();
                    repeatTask(interval, task);
                }));
    }

    private void reportUnreachableMembers() {
        for (Registration registration :
                protocol.getAuthority().getTable().getView().listRegistrations()) {
            if (!cluster.canReach(member, registration.member())) {
                protocol.reportUnreachable(registration.member());
            }
        }
    }
}

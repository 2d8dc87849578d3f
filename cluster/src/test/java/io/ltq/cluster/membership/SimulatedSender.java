package io.ltq.cluster.membership;

import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.SendAuthority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * The worst fetcher that keeps the contract of {@link SendAuthority}: it sends bursts of all its free permits, whether
 * or not it owns the pod, and its requests arrive at once or at the arrival bound.
 */
final class SimulatedSender {
    static final int POD_COUNT = 24;

    private final Simulation simulation;
    private final LeaseAuthority authority;
    private final TimeSource time;
    private final IntConsumer arrivalListener;
    private int[] usedPermitCounts = new int[POD_COUNT];
    private List<String> podPatterns = List.of();
    private final List<Runnable> suspendedActions = new ArrayList<>();
    private int suspensionCount;

    SimulatedSender(Simulation simulation, LeaseAuthority authority, TimeSource time, IntConsumer arrivalListener) {
        this.simulation = simulation;
        this.authority = authority;
        this.time = time;
        this.arrivalListener = arrivalListener;
    }

    static int getShard(int pod, FetchPolicy policy) {
        int shardCount = policy.shardsPerOrigin() == 0 ? SendAuthority.SHARD_COUNT : policy.shardsPerOrigin();
        return Math.floorMod(pod + policy.podPatterns().hashCode() * POD_COUNT, shardCount);
    }

    void sendRequests() {
        for (int pod = 0; pod < POD_COUNT && suspensionCount == 0; pod++) {
            // Some pods are saturated and others see occasional bursts.
            boolean hasDemand = simulation.getRandom().nextInt(1 + pod % 3 * 10) == 0;
            while (hasDemand && acquirePermit(pod)) {
                writeRequest(pod, usedPermitCounts);
            }
        }
    }

    /** Stops with one request per pod between the permit check and the write. */
    void suspend() {
        for (int index = 0; index < POD_COUNT && suspensionCount == 0; index++) {
            int pod = index;
            if (acquirePermit(pod)) {
                suspendedActions.add(() -> writeRequest(pod, usedPermitCounts));
            }
        }
        suspensionCount++;
    }

    void resume() {
        if (--suspensionCount == 0) {
            suspendedActions.forEach(Runnable::run);
            suspendedActions.clear();
        }
    }

    CompletableFuture<Void> awaitBarrier() {
        CompletableFuture<Void> barrier = new CompletableFuture<>();
        if (suspensionCount == 0) {
            barrier.complete(null);
        } else {
            suspendedActions.add(() -> barrier.complete(null));
        }
        return barrier;
    }

    private boolean acquirePermit(int pod) {
        FetchPolicy policy = authority.getTable().getView().policy().policy();
        if (!policy.podPatterns().equals(podPatterns)) {
            podPatterns = policy.podPatterns();
            usedPermitCounts = new int[POD_COUNT];
        }
        if (usedPermitCounts[pod] >= authority.getPermitCount(getShard(pod, policy), time.getNanos())) {
            return false;
        }
        usedPermitCounts[pod]++;
        return true;
    }

    private void writeRequest(int pod, int[] permitCounts) {
        Duration transitTime =
                Duration.ofNanos(simulation.getRandom().nextBoolean() ? 0 : SendAuthority.FORWARDING_BOUND_NANOS);
        simulation.schedule(transitTime, () -> arrivalListener.accept(pod));
        simulation.schedule(transitTime.plusSeconds(1), () -> permitCounts[pod]--);
    }
}

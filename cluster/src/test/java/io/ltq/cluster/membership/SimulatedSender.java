package io.ltq.cluster.membership;

import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.SendAuthority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * The worst fetcher that keeps the contract of {@link SendAuthority}: it sends bursts of all its free permits, whether
 * or not it owns the pod, and its requests arrive and are answered at once, or take up to the arrival bound.
 */
final class SimulatedSender {
    static final int POD_COUNT = 24;
    static final Duration ARRIVAL_BOUND = Duration.ofNanos(SendAuthority.ARRIVAL_BOUND_NANOS);

    /** The requests to one pod that hold a permit. */
    private static final class PermitUse {
        int usedCount;
        int inTransitCount;
    }

    private final Simulation simulation;
    private final LeaseAuthority authority;
    private final TimeSource time;
    private final IntConsumer arrivalListener;
    private final PermitUse[] useByPod = new PermitUse[POD_COUNT];
    private List<String> podPatterns = List.of();
    private final List<Runnable> suspendedActions = new ArrayList<>();
    private int suspensionCount;
    private Duration packetDelay = Duration.ZERO;

    SimulatedSender(Simulation simulation, LeaseAuthority authority, TimeSource time, IntConsumer arrivalListener) {
        this.simulation = simulation;
        this.authority = authority;
        this.time = time;
        this.arrivalListener = arrivalListener;
    }

    static int getShard(int pod, FetchPolicy policy) {
        int stride = SendAuthority.SHARD_COUNT / POD_COUNT;
        return Math.floorMod(pod * stride + policy.podPatterns().hashCode() * POD_COUNT, SendAuthority.SHARD_COUNT);
    }

    void setPacketDelay(Duration delay) {
        packetDelay = delay;
    }

    void sendRequests() {
        for (int pod = 0; pod < POD_COUNT && suspensionCount == 0; pod++) {
            // Some pods are saturated and others see occasional bursts.
            boolean hasDemand = simulation.getRandom().nextInt(1 + pod % 3 * 10) == 0;
            while (hasDemand && acquirePermit(pod)) {
                writeRequest(pod);
            }
        }
    }

    /** Stops with one request per pod between the permit check and the write. */
    void suspend() {
        for (int index = 0; index < POD_COUNT && suspensionCount == 0; index++) {
            int pod = index;
            if (acquirePermit(pod)) {
                suspendedActions.add(() -> writeRequest(pod));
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
            Arrays.setAll(useByPod, index -> new PermitUse());
        }
        PermitUse use = useByPod[pod];
        PermitGrant grant = authority.getPermitGrant(getShard(pod, policy), time.getNanos());
        if (use.usedCount >= grant.permitCount() || use.inTransitCount >= grant.maxInTransitCount()) {
            return false;
        }
        use.usedCount++;
        use.inTransitCount++;
        return true;
    }

    private void writeRequest(int pod) {
        PermitUse use = useByPod[pod];
        Duration transitTime =
                simulation.getRandom().nextBoolean() || !packetDelay.isZero() ? packetDelay : ARRIVAL_BOUND;
        simulation.schedule(transitTime, () -> {
            arrivalListener.accept(pod);
            use.inTransitCount--;
        });
        simulation.schedule(transitTime.plusSeconds(1), () -> use.usedCount--);
    }
}

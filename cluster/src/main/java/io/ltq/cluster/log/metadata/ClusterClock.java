package io.ltq.cluster.log.metadata;

import io.ltq.api.Json;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.zookeeper.CreateMode;

/**
 * A monotonic clock that all nodes share, so that one can tell the age of what another wrote. It is a count of
 * milliseconds in ZooKeeper. A node that finds the count unchanged adds the time for which it has seen that version.
 *
 * <p>Invariant: {@link #measureAge} of a {@link #createTimestamp} never exceeds the real time between the two calls, on
 * any two nodes. The clock stands still while no member reaches the coordinators, so an outage expires nothing. See journal/retention.md.
 *
 * <p>Thread-safe. One thread calls {@link #synchronizeClock} and {@link #observeClock}, which block.
 */
public final class ClusterClock {
    private static final String PATH = "/clock";

    /** A version of the count that was current at some instant between two readings of the local clock. */
    private record Observation(long clusterMillis, int version, long localStartMillis, long localEndMillis) {}

    private final MetadataStore store;
    private final LongSupplier nanoClock;
    private final long maxStepMillis;
    private volatile Observation latest;

    /** The least known upper bound of cluster time minus local time. That difference grows only while the local clock is suspended. */
    private volatile long maxOffsetMillis;

    /**
     * Rewrites the count unchanged, because the time since it was written is unknown to this process. Blocks.
     *
     * @param maxStep how much of the time after an observation counts; the rest is an outage
     */
    public ClusterClock(MetadataStore store, LongSupplier nanoClock, Duration maxStep) {
        maxStepMillis = maxStep.toMillis();
        this.store = store;
        this.nanoClock = nanoClock;
        Optional<Observation> written = Optional.empty();
        while (written.isEmpty()) {
            written = advanceCount(readCount(), 0);
        }
        latest = written.get();
        maxOffsetMillis = latest.clusterMillis() - latest.localStartMillis();
    }

    /** Returns an upper bound of the present time, in milliseconds. */
    public long createTimestamp() {
        return getLocalMillis() + maxOffsetMillis;
    }

    /** Returns a lower bound of the time since {@code timestampMillis} was created. */
    public Duration measureAge(long timestampMillis) {
        Observation observation = latest;
        long observedAgeMillis = observation.clusterMillis() - timestampMillis;
        // Only a positive age proves that the timestamp was created before the observation.
        return observedAgeMillis > 0
                ? Duration.ofMillis(observedAgeMillis + measureStep(observation, getLocalMillis()))
                : Duration.ZERO;
    }

    /** Reads the count, and advances it unless another node has done so since the previous call. */
    public void synchronizeClock() {
        Observation previous = latest;
        Observation current = readCount();
        if (current.version() != previous.version()) {
            recordObservation(current, previous.localStartMillis());
        } else {
            advanceCount(current, measureStep(previous, current.localEndMillis()))
                    .ifPresent(written -> recordObservation(written, written.localStartMillis()));
        }
    }

    /** Reads the count, and leaves it to other nodes to advance it. */
    public void observeClock() {
        Observation previous = latest;
        Observation current = readCount();
        if (current.version() != previous.version()) {
            recordObservation(current, previous.localStartMillis());
        }
    }

    private long measureStep(Observation start, long localMillis) {
        return Math.min(maxStepMillis, localMillis - start.localEndMillis());
    }

    private void recordObservation(Observation observation, long writtenAfterLocalMillis) {
        long previousOffsetMillis = maxOffsetMillis;
        long offsetMillis = observation.clusterMillis() - writtenAfterLocalMillis;
        boolean wasSuspended = observation.clusterMillis() - observation.localEndMillis() > previousOffsetMillis;
        maxOffsetMillis = wasSuspended ? offsetMillis : Math.min(previousOffsetMillis, offsetMillis);
        latest = observation;
    }

    private Observation readCount() {
        long startMillis = getLocalMillis();
        Optional<MetadataStore.Node> node = store.readNode(PATH);
        if (node.isEmpty()) {
            store.createNode(PATH, Json.encodeValue(0), CreateMode.PERSISTENT);
            return readCount();
        }
        long clusterMillis = Json.decodeValue(node.get().data(), Long.class);
        return new Observation(clusterMillis, node.get().version(), startMillis, getLocalMillis());
    }

    /** Returns nothing if another node has replaced the version of {@code base}. */
    private Optional<Observation> advanceCount(Observation base, long elapsedMillis) {
        long clusterMillis = base.clusterMillis() + elapsedMillis;
        return store.updateNode(PATH, Json.encodeValue(clusterMillis), base.version())
                ? Optional.of(
                        new Observation(clusterMillis, base.version() + 1, base.localStartMillis(), getLocalMillis()))
                : Optional.empty();
    }

    private long getLocalMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong());
    }
}

package io.ltq.cluster.peer.transport;

import io.ltq.cluster.peer.PeerCounter;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** The values of one node's counters. Thread-safe. */
public final class PeerCounters {
    private final LongAdder[] counts =
            Arrays.stream(PeerCounter.values()).map(counter -> new LongAdder()).toArray(LongAdder[]::new);

    public void addCount(PeerCounter counter, long amount) {
        counts[counter.ordinal()].add(amount);
    }

    public long getCount(PeerCounter counter) {
        return counts[counter.ordinal()].sum();
    }
}

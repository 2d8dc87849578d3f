package io.ltq.simulator.record;

/** A period in which a thread of the simulator or of a load generator did not run although it was due. */
public record Stall(long startEpochMillis, long durationMillis) {
    public long computeEndEpochMillis() {
        return startEpochMillis + durationMillis;
    }
}

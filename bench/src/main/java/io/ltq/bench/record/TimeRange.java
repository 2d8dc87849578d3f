package io.ltq.bench.record;

import java.util.stream.LongStream;

/** An interval of wall-clock time. */
public record TimeRange(long startEpochMillis, long endEpochMillis) {
    /** Returns whether {@code epochMillis} is at or after the start and before the end. */
    public boolean contains(long epochMillis) {
        return epochMillis >= startEpochMillis && epochMillis < endEpochMillis;
    }

    public long toMillis() {
        return endEpochMillis - startEpochMillis;
    }

    /** Returns 0 for disjoint ranges. */
    public long computeOverlapMillis(TimeRange other) {
        return Math.max(
                0, Math.min(endEpochMillis, other.endEpochMillis) - Math.max(startEpochMillis, other.startEpochMillis));
    }

    public TimeRange extendBy(long beforeMillis, long afterMillis) {
        return new TimeRange(startEpochMillis - beforeMillis, endEpochMillis + afterMillis);
    }

    /** Returns both ends and instants a second apart between them, which meet every state that the world had. */
    public LongStream sampleInstants() {
        return LongStream.concat(
                LongStream.iterate(startEpochMillis, instant -> instant < endEpochMillis, instant -> instant + 1_000),
                LongStream.of(endEpochMillis));
    }
}

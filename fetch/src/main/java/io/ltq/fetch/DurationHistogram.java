package io.ltq.fetch;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/** Counts durations in buckets whose bounds double from 1 ms. One thread records, without an atomic instruction; any reads. */
public final class DurationHistogram {
    /** The last bound below infinity is 65.536 s. */
    private static final int BUCKET_COUNT = 18;

    private static final long NANOS_PER_MILLI = 1_000_000;

    /** The counts of the buckets, and then the sum in microseconds. */
    private final AtomicLongArray values = new AtomicLongArray(BUCKET_COUNT + 1);

    public void recordDuration(long nanos) {
        int index = Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, nanos - 1) / NANOS_PER_MILLI);
        addValue(Math.min(index, BUCKET_COUNT - 1), 1);
        addValue(BUCKET_COUNT, Math.max(0, nanos) / 1_000);
    }

    /** Returns the inclusive upper bounds of the buckets, in seconds. */
    public static double[] listUpperBounds() {
        double[] bounds = new double[BUCKET_COUNT];
        for (int index = 0; index < BUCKET_COUNT; index++) {
            bounds[index] = index == BUCKET_COUNT - 1 ? Double.POSITIVE_INFINITY : (1 << index) / 1e3;
        }
        return bounds;
    }

    /** Returns the count of each bucket over all {@code histograms}. */
    public static long[] sumCounts(List<DurationHistogram> histograms) {
        long[] counts = new long[BUCKET_COUNT];
        for (DurationHistogram histogram : histograms) {
            for (int index = 0; index < BUCKET_COUNT; index++) {
                counts[index] += histogram.values.get(index);
            }
        }
        return counts;
    }

    public double getSumSeconds() {
        return (double) values.get(BUCKET_COUNT) / 1e6;
    }

    private void addValue(int index, long amount) {
        values.setRelease(index, values.getPlain(index) + amount);
    }
}

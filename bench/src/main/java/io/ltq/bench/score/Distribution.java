package io.ltq.bench.score;

import java.util.stream.DoubleStream;

/** Exact nearest-rank percentiles; all are NaN if {@code count} is 0. */
public record Distribution(int count, double p50, double p90, double p99, double max) {
    public static Distribution of(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return new Distribution(
                sorted.length,
                getPercentile(sorted, 50),
                getPercentile(sorted, 90),
                getPercentile(sorted, 99),
                getPercentile(sorted, 100));
    }

    /** Returns the index of the smallest of {@code count} sorted values that is at least {@code percent} of them. */
    static int getRankIndex(int percent, int count) {
        return (int) (((long) percent * count + 99) / 100) - 1;
    }

    private static double getPercentile(double[] sorted, int percent) {
        return sorted.length == 0 ? Double.NaN : sorted[getRankIndex(percent, sorted.length)];
    }
}

package io.ltq.cluster.membership.balance;

import java.util.stream.DoubleStream;

/** The reference by which a slow member is told from the others. */
public final class Medians {
    private Medians() {}

    /** Returns the lower of two middle values, so that the faster of two members is the reference; 0 without values. */
    public static double computeLowerMedian(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}

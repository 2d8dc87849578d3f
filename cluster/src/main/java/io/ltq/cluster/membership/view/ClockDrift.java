package io.ltq.cluster.membership.view;

/** The difference between the rates of the nodes' monotonic clocks. */
public final class ClockDrift {
    /** A margin of 0.25%, a little above the assumed bound on that difference. */
    private static final int MARGIN_DIVISOR = 400;

    private ClockDrift() {}

    /** Returns by how much another node's clock can disagree about {@code durationNanos}. */
    public static long computeMarginNanos(long durationNanos) {
        return durationNanos / MARGIN_DIVISOR;
    }
}

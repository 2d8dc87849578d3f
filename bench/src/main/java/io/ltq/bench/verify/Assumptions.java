package io.ltq.bench.verify;

/**
 * What the checks must know of a deployment, because no record shows it.
 *
 * @param clockSkewMillis bounds the difference between the clocks of client, engine and pods
 * @param hasUniformOrigins whether the nodes declare the pods' origins with {@code --uniform-origin}
 */
public record Assumptions(long clockSkewMillis, boolean hasUniformOrigins) {
    public static final long DEFAULT_CLOCK_SKEW_MILLIS = 100;

    /** Nodes that use the simulator's {@code node.properties}. */
    public static final Assumptions DEFAULT = new Assumptions(DEFAULT_CLOCK_SKEW_MILLIS, true);

    public Assumptions withoutUniformOrigins() {
        return new Assumptions(clockSkewMillis, false);
    }
}

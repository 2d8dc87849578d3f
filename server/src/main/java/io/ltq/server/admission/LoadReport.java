package io.ltq.server.admission;

/**
 * What a node tells its peers about its load.
 *
 * @param utilization the used share of the node's CPU
 * @param pressure the used share of the node's scarcest admission limit; from 1 on it refuses every new query
 */
public record LoadReport(float utilization, float pressure) {
    /** Attracts no query. */
    public static final LoadReport NOT_READY = new LoadReport(0, 1);

    /** From this utilization on, a query's tasks wait for a core often enough to delay its rows. */
    private static final float CONTENDED_UTILIZATION = 0.7f;

    private static final float UTILIZATION_MARGIN = 0.12f;

    public static LoadReport decodeBits(long bits) {
        return new LoadReport(Float.intBitsToFloat((int) (bits >>> Integer.SIZE)), Float.intBitsToFloat((int) bits));
    }

    /**
     * Returns whether a new query would run clearly faster here than on the node that reports {@code other}. All nodes
     * own equal shares of the pods, so a slow machine is short of CPU long before its own queries raise its pressure.
     */
    boolean hasMuchMoreIdleCpuThan(LoadReport other) {
        return other.utilization > CONTENDED_UTILIZATION
                && utilization < Math.min(1, other.utilization) - UTILIZATION_MARGIN
                && pressure < AdmissionPolicy.BALANCING_PRESSURE;
    }

    public long encodeBits() {
        return ((long) Float.floatToIntBits(utilization) << Integer.SIZE)
                | Integer.toUnsignedLong(Float.floatToIntBits(pressure));
    }
}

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

    public static LoadReport decodeBits(long bits) {
        return new LoadReport(Float.intBitsToFloat((int) (bits >>> Integer.SIZE)), Float.intBitsToFloat((int) bits));
    }

    public long encodeBits() {
        return ((long) Float.floatToIntBits(utilization) << Integer.SIZE)
                | Integer.toUnsignedLong(Float.floatToIntBits(pressure));
    }
}

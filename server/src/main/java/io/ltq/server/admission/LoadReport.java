package io.ltq.server.admission;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells its peers about its load. Version 0.1.0 sends and reads only the first two fields.
 *
 * @param utilization the used share of the node's CPU
 * @param pressure the used share of the node's scarcest admission limit; from 1 on it attracts no query
 * @param lowPriorityPressure the same for queries of {@link Priority#LOW}
 * @param delaySeconds how long work waits on the node, for an event loop or on the peer connections
 * @param workRate the documents per second that the node's queries process
 */
public record LoadReport(
        float utilization, float pressure, float lowPriorityPressure, float delaySeconds, float workRate) {
    private static final int ENCODED_BYTES = 5 * Float.BYTES;

    /** Encodes the report of a node that cannot start queries, and so takes no share of the cluster's rate. */
    public static byte[] encodeNotReady() {
        return ByteBuffer.allocate(2 * Float.BYTES).putFloat(0).putFloat(1).array();
    }

    /** Returns null for a node that is not ready or runs version 0.1.0. */
    static @Nullable LoadReport decodeBytes(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        return bytes.length < ENCODED_BYTES
                ? null
                : new LoadReport(
                        input.getFloat(), input.getFloat(), input.getFloat(), input.getFloat(), input.getFloat());
    }

    public byte[] encodeBytes() {
        return ByteBuffer.allocate(ENCODED_BYTES)
                .putFloat(utilization)
                .putFloat(pressure)
                .putFloat(lowPriorityPressure)
                .putFloat(delaySeconds)
                .putFloat(workRate)
                .array();
    }

    float getPressure(Priority priority) {
        return priority == Priority.NORMAL ? pressure : lowPriorityPressure;
    }
}

package io.ltq.server.admission;

import io.ltq.cluster.membership.balance.Medians;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells its peers about its load.
 *
 * @param utilization the used share of the node's CPU
 * @param delaySeconds the standing delay of the node's longest queue
 * @param blockingDelaySeconds see {@link LoadSample#blockingDelaySeconds}
 * @param lastingDelaySeconds see {@link LastingDelay}
 * @param windowSize see {@link WorkWindow}
 * @param usedBurst the share of the node's burst that new queries have taken, whatever else makes it refuse them
 * @param foreground what a new foreground query competes with
 * @param background what a new background query competes with, which includes the foreground
 */
public record LoadReport(
        float utilization,
        float delaySeconds,
        float blockingDelaySeconds,
        float lastingDelaySeconds,
        float windowSize,
        float usedBurst,
        Load foreground,
        Load background) {
    /**
     * The load of one priority.
     *
     * @param work the work in flight, in documents
     * @param pressure the used share of the node's burst, or the share of its queries that it passes on as a slow node;
     *     from 1 on it takes no query from a peer
     */
    public record Load(float work, float pressure) {
        public static final Load NONE = new Load(0, 0);
    }

    private static final int ENCODED_BYTES = 10 * Float.BYTES;

    /** Encodes the report of a node that cannot start queries. */
    public static byte[] encodeNotReady() {
        return new byte[1];
    }

    /** Returns null for a node that is not ready, and for a report with a value that is negative or not finite. */
    static @Nullable LoadReport decodeBytes(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        boolean isValid = bytes.length >= ENCODED_BYTES
                && IntStream.range(0, ENCODED_BYTES / Float.BYTES)
                        .mapToDouble(index -> input.getFloat(index * Float.BYTES))
                        .allMatch(value -> value >= 0 && Double.isFinite(value));
        return !isValid
                ? null
                : new LoadReport(
                        input.getFloat(),
                        input.getFloat(),
                        input.getFloat(),
                        input.getFloat(),
                        input.getFloat(),
                        input.getFloat(),
                        new Load(input.getFloat(), input.getFloat()),
                        new Load(input.getFloat(), input.getFloat()));
    }

    /** Returns the mean work and used burst of {@code reports}, which must not be empty, and the median of the rest. */
    static LoadReport summarizeReports(List<LoadReport> reports) {
        return new LoadReport(
                computeMedian(reports, LoadReport::utilization),
                computeMedian(reports, LoadReport::delaySeconds),
                computeMedian(reports, LoadReport::blockingDelaySeconds),
                computeMedian(reports, LoadReport::lastingDelaySeconds),
                computeMedian(reports, LoadReport::windowSize),
                averageField(reports, LoadReport::usedBurst),
                summarizeLoad(reports, false),
                summarizeLoad(reports, true));
    }

    public byte[] encodeBytes() {
        return ByteBuffer.allocate(ENCODED_BYTES)
                .putFloat(utilization)
                .putFloat(delaySeconds)
                .putFloat(blockingDelaySeconds)
                .putFloat(lastingDelaySeconds)
                .putFloat(windowSize)
                .putFloat(usedBurst)
                .putFloat(foreground.work)
                .putFloat(foreground.pressure)
                .putFloat(background.work)
                .putFloat(background.pressure)
                .array();
    }

    Load getLoad(boolean isBackground) {
        return isBackground ? background : foreground;
    }

    private static Load summarizeLoad(List<LoadReport> reports, boolean isBackground) {
        return new Load(
                averageField(reports, report -> report.getLoad(isBackground).work),
                computeMedian(reports, report -> report.getLoad(isBackground).pressure));
    }

    private static float computeMedian(List<LoadReport> reports, ToDoubleFunction<LoadReport> field) {
        return (float) Medians.computeLowerMedian(reports.stream().mapToDouble(field));
    }

    private static float averageField(List<LoadReport> reports, ToDoubleFunction<LoadReport> field) {
        double sum = 0;
        for (LoadReport report : reports) {
            sum += field.applyAsDouble(report);
        }
        return (float) (sum / reports.size());
    }
}

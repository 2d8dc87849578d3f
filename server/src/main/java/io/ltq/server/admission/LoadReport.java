package io.ltq.server.admission;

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
 * @param lastingDelaySeconds see {@link LastingDelay}
 * @param finishedWorkRate the documents per second that the node's queries finish
 * @param windowSize see {@link WorkWindow}
 * @param usedBurst the share of the node's burst that new queries have taken, whatever else makes it refuse them
 * @param foreground what a new foreground query competes with
 * @param background what a new background query competes with, which includes the foreground
 */
public record LoadReport(
        float utilization,
        float delaySeconds,
        float lastingDelaySeconds,
        float finishedWorkRate,
        float windowSize,
        float usedBurst,
        Load foreground,
        Load background) {
    /**
     * The load of one priority.
     *
     * @param work the work in flight, in documents
     * @param pressure the used share of the node's burst; from 1 on it accepts no query
     */
    public record Load(float work, float pressure) {
        public static final Load NONE = new Load(0, 0);
    }

    /** Caps a node's part in the mean delay also in a cluster of under four nodes, where the upper quartile is the maximum. */
    private static final double MAX_COUNTED_DELAY_SECONDS = 12 * WorkWindow.TARGET_DELAY_SECONDS;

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

    /**
     * Returns the mean of {@code reports}, which must not be empty. A delay counts only up to one target above the upper
     * quartile: the slowest nodes give up queries and shards, which costs less than refusals at all nodes.
     */
    static LoadReport average(List<LoadReport> reports) {
        double[] delaysSeconds =
                reports.stream().mapToDouble(LoadReport::delaySeconds).sorted().toArray();
        double upperQuartileSeconds = delaysSeconds[delaysSeconds.length - 1 - delaysSeconds.length / 4];
        double maxDelaySeconds =
                Math.min(MAX_COUNTED_DELAY_SECONDS, upperQuartileSeconds + WorkWindow.TARGET_DELAY_SECONDS);
        return new LoadReport(
                averageField(reports, LoadReport::utilization),
                averageField(reports, report -> Math.min(report.delaySeconds, maxDelaySeconds)),
                averageField(reports, LoadReport::lastingDelaySeconds),
                averageField(reports, LoadReport::finishedWorkRate),
                averageField(reports, LoadReport::windowSize),
                averageField(reports, LoadReport::usedBurst),
                averageLoad(reports, false),
                averageLoad(reports, true));
    }

    public byte[] encodeBytes() {
        return ByteBuffer.allocate(ENCODED_BYTES)
                .putFloat(utilization)
                .putFloat(delaySeconds)
                .putFloat(lastingDelaySeconds)
                .putFloat(finishedWorkRate)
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

    private static Load averageLoad(List<LoadReport> reports, boolean isBackground) {
        return new Load(
                averageField(reports, report -> report.getLoad(isBackground).work),
                averageField(reports, report -> report.getLoad(isBackground).pressure));
    }

    private static float averageField(List<LoadReport> reports, ToDoubleFunction<LoadReport> field) {
        double sum = 0;
        for (LoadReport report : reports) {
            sum += field.applyAsDouble(report);
        }
        return (float) (sum / reports.size());
    }
}

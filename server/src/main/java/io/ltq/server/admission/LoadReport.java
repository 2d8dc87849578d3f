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
 * @param windowSize see {@link WorkWindow}
 * @param usedBurst the share of the node's burst that new queries have taken, whatever else makes it refuse them
 * @param foreground what a new foreground query competes with
 * @param background what a new background query competes with, which includes the foreground
 */
public record LoadReport(
        float utilization, float delaySeconds, float windowSize, float usedBurst, Load foreground, Load background) {
    /**
     * The load of one priority.
     *
     * @param work the work in flight, in documents
     * @param pressure the used share of the node's burst; from 1 on it accepts no query
     */
    public record Load(float work, float pressure) {
        public static final Load NONE = new Load(0, 0);
    }

    /** Caps a node's part in the mean delay, so that one machine's stall does not cost the window a minute of growth. */
    private static final int MAX_DELAY_TO_TARGET = 12;

    private static final int ENCODED_BYTES = 8 * Float.BYTES;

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
                        new Load(input.getFloat(), input.getFloat()),
                        new Load(input.getFloat(), input.getFloat()));
    }

    /** Returns the mean of {@code reports}, which must not be empty, with each delay capped. */
    static LoadReport average(List<LoadReport> reports) {
        return new LoadReport(
                averageField(reports, LoadReport::utilization),
                averageField(
                        reports,
                        report -> Math.min(report.delaySeconds, MAX_DELAY_TO_TARGET * WorkWindow.TARGET_DELAY_SECONDS)),
                averageField(reports, LoadReport::windowSize),
                averageField(reports, LoadReport::usedBurst),
                averageLoad(reports, false),
                averageLoad(reports, true));
    }

    public byte[] encodeBytes() {
        return ByteBuffer.allocate(ENCODED_BYTES)
                .putFloat(utilization)
                .putFloat(delaySeconds)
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

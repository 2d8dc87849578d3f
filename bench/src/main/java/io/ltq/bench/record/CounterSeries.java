package io.ltq.bench.record;

import java.util.List;

/** Samples of a cumulative counter, in time order. A decrease means that its process restarted from zero. */
public record CounterSeries(List<Sample> samples) {
    /** The value of the counter at one instant. */
    public record Sample(long epochMillis, long value) {}

    /** Returns the increase within {@code range}, interpolated linearly between samples. */
    public double computeIncrease(TimeRange range) {
        double total = 0;
        for (int index = 1; index < samples.size(); index++) {
            Sample previous = samples.get(index - 1);
            Sample current = samples.get(index);
            long increase = current.value() < previous.value() ? current.value() : current.value() - previous.value();
            long end = Math.max(current.epochMillis(), previous.epochMillis() + 1);
            long overlapMillis =
                    Math.min(end, range.endEpochMillis()) - Math.max(previous.epochMillis(), range.startEpochMillis());
            if (overlapMillis > 0) {
                total += (double) (increase * overlapMillis) / (double) (end - previous.epochMillis());
            }
        }
        return total;
    }
}

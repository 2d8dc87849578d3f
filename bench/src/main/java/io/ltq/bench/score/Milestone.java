package io.ltq.bench.score;

import io.ltq.api.WireNamed;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalInt;

/** A moment in a query's stream whose time is compared with its floor. */
public enum Milestone implements WireNamed {
    FIRST_RESULT("first row or preview", 1.5),
    HALF_OF_ROWS("50% of streamable rows", Double.POSITIVE_INFINITY),
    NINETY_PERCENT_OF_ROWS("90% of streamable rows", 1.5),
    END("end", 2);

    private final String description;
    private final double maxRatio;

    Milestone(String description, double maxRatio) {
        this.description = description;
        this.maxRatio = maxRatio;
    }

    /** Returns the bound on the 99th percentile of the ratio to the floor; infinite if there is none. */
    public double getMaxRatio() {
        return maxRatio;
    }

    public String getDescription() {
        return description;
    }

    /** Returns the time of each milestone that occurs; {@code streamedRowMillis} is in ascending order. */
    public static Map<Milestone, Integer> computeMillis(
            OptionalInt firstResultMillis, int[] streamedRowMillis, int endMillis) {
        Map<Milestone, Integer> millis = new EnumMap<>(Milestone.class);
        firstResultMillis.ifPresent(value -> millis.put(FIRST_RESULT, value));
        if (streamedRowMillis.length > 0) {
            millis.put(HALF_OF_ROWS, streamedRowMillis[Distribution.getRankIndex(50, streamedRowMillis.length)]);
            millis.put(
                    NINETY_PERCENT_OF_ROWS, streamedRowMillis[Distribution.getRankIndex(90, streamedRowMillis.length)]);
        }
        millis.put(END, endMillis);
        return millis;
    }
}

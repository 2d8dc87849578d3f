package io.ltq.bench.load;

/** Identifies one of {@code count} generator processes that begin their warm-up together at {@code startEpochMillis}. */
public record GeneratorAssignment(int index, int count, long startEpochMillis) {
    /** Leaves time to load classes and to take the first sample of each counter. */
    private static final long START_DELAY_MILLIS = 1_500;

    public GeneratorAssignment {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException("the generator index must be in [0, " + count + "), got " + index);
        }
    }

    public static GeneratorAssignment ofSingleGenerator() {
        return new GeneratorAssignment(0, 1, System.currentTimeMillis() + START_DELAY_MILLIS);
    }
}

package io.ltq.simulator.content;

/** Response delays. A delay is fixed per document, so that a query's critical path can be computed without a record. */
public final class DelayModel {
    public static final int MAX_DELAY_MILLIS = 2_500;
    private static final int MIN_DELAY_MILLIS = 20;
    private static final int MAX_NORMAL_DELAY_MILLIS = 400;
    private static final double SLOW_SHARE = 0.01;

    private final SeededHash slowHash;
    private final SeededHash delayHash;

    public DelayModel(long seed) {
        slowHash = new SeededHash(seed, "slow");
        delayHash = new SeededHash(seed, "delay");
    }

    public int getDelayMillis(long document) {
        boolean isSlow = slowHash.getFraction(document) < SLOW_SHARE;
        int minimum = isSlow ? MAX_NORMAL_DELAY_MILLIS + 1 : MIN_DELAY_MILLIS;
        int maximum = isSlow ? MAX_DELAY_MILLIS : MAX_NORMAL_DELAY_MILLIS;
        return minimum + delayHash.getInt(document, maximum - minimum + 1);
    }
}

package io.ltq.cluster.membership.balance;

/**
 * How busy a member is.
 *
 * @param utilization the busy share of its cores, from 0 to 1
 * @param delaySeconds the standing delay of its longest queue
 */
public record MemberLoad(double utilization, double delaySeconds) {
    /** The delay that counts as much as all cores. */
    private static final double FULL_DELAY_SECONDS = 0.2;

    /** Utilization tells members apart until they saturate, and delay does from there on. */
    double computeLevel() {
        return utilization + delaySeconds / FULL_DELAY_SECONDS;
    }
}

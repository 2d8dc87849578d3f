package io.ltq.server.admission;

/**
 * Two leaky buckets: queries of low priority compete with all charges, and those of normal priority only with each
 * other's. Not thread-safe.
 */
final class PriorityBuckets {
    private final double maxNormalCharge;
    private double normalLevel;
    private double totalLevel;

    /** A query whose charge grows beyond {@code maxNormalCharge} loses its normal priority. */
    PriorityBuckets(double maxNormalCharge) {
        this.maxNormalCharge = maxNormalCharge;
    }

    /** Returns the charges that a new query of {@code priority} competes with. */
    double getLevel(Priority priority) {
        return priority == Priority.NORMAL ? normalLevel : totalLevel;
    }

    /** Returns what a query of {@code priority} adds to the level for normal priority. */
    double getNormalCharge(Priority priority, double charge) {
        return priority == Priority.NORMAL && charge <= maxNormalCharge ? charge : 0;
    }

    /** Replaces the charge of one query, which was admitted with {@code priority}. */
    void replaceCharge(Priority priority, double oldCharge, double newCharge) {
        totalLevel = Math.max(0, totalLevel + newCharge - oldCharge);
        normalLevel =
                Math.max(0, normalLevel + getNormalCharge(priority, newCharge) - getNormalCharge(priority, oldCharge));
    }

    void drainBucket(Priority priority, double amount) {
        if (priority == Priority.NORMAL) {
            normalLevel = Math.max(0, normalLevel - amount);
        } else {
            totalLevel = Math.max(0, totalLevel - amount);
        }
    }

    void clear() {
        normalLevel = 0;
        totalLevel = 0;
    }
}

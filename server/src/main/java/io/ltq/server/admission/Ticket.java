package io.ltq.server.admission;

/** One admitted query. Guarded by the lock of its {@link AdmissionPolicy}, except for {@link #isThrottled}. */
final class Ticket {
    /** Allows a query that reached its deadline to list its pending documents as skipped. */
    private static final double ENDING_SECONDS = 0.5;

    /** The mean covers smaller deviations. Charging those at once, and refunding others at their end, overcharges. */
    private static final double OUTLIER_FACTOR = 2.5;

    /** A computation shows no pending work, so it is expected to take as long again. */
    private static final double COMPUTATION_FACTOR = 2;

    final Submission submission;
    final Priority priority;
    final QueryTemplate template;

    /** Whether the query has normal priority although nothing is known of its cost, in order to measure its template. */
    final boolean isProbe;

    /** Whether the query is compute-bound and has run between its last two samples. */
    boolean isComputing;

    boolean isResumed;
    QueryUsage usage = QueryUsage.NONE;
    QueryCost charge = QueryCost.ZERO;
    double ageSeconds;

    /** The part of {@link #ageSeconds} in which the node had CPU to spare. */
    double unsaturatedSeconds;

    private final boolean isInNewTemplateBurst;
    private volatile boolean isThrottledFromFanOut;

    Ticket(Submission submission, Priority priority, QueryTemplate template, boolean isInNewTemplateBurst) {
        this.submission = submission;
        this.priority = priority;
        this.template = template;
        this.isInNewTemplateBurst = isInNewTemplateBurst;
        isProbe = priority == Priority.NORMAL && template.isNew();
    }

    /** Returns the query's new charge, which never falls while it runs. */
    QueryCost recordUsage(QueryUsage newUsage) {
        isComputing = newUsage.isComputeBound() && newUsage.cpuNanos() > usage.cpuNanos();
        usage = newUsage;
        template.recordRunningQuery(usage, unsaturatedSeconds);
        QueryCost expected = template.predictCost(submission);
        isThrottledFromFanOut = expected.isVeryLarge() || (isInNewTemplateBurst && !isResumed && template.isNew());
        QueryCost committed = usage.getCommittedCost();
        boolean isOutlier = committed.traversalWork() > OUTLIER_FACTOR * expected.traversalWork();
        return charge.combineWith(expected, Math::max)
                .combineWith(
                        new QueryCost(
                                isOutlier ? committed.traversalWork() : 0,
                                committed.skippingWork(),
                                COMPUTATION_FACTOR * committed.computationSeconds()),
                        Math::max);
    }

    /** Returns whether the query yields to the others once it has reached {@code urlCount} URLs. Thread-safe. */
    boolean isThrottled(int urlCount) {
        return urlCount > (isThrottledFromFanOut ? QueryTemplate.FAN_OUT_URL_COUNT : WorkBacklog.MAX_NORMAL_WORK);
    }

    /** Returns whether an unthrottled query still fetches after its timeout, which only the engine's delays can cause. */
    boolean isOverdue() {
        return !isThrottled(usage.getUrlCount())
                && charge.getWork() <= WorkBacklog.MAX_NORMAL_WORK
                && usage.pendingCount() > 0
                && ageSeconds > submission.timeoutMs() / 1e3 + ENDING_SECONDS;
    }
}

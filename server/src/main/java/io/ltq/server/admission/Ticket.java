package io.ltq.server.admission;

/** One admitted query. Guarded by the lock of its {@link AdmissionPolicy}. */
final class Ticket {
    /** Allows a query that reached its deadline to list its pending documents as skipped. */
    private static final double ENDING_SECONDS = 0.5;

    final Submission submission;
    final Priority priority;
    final QueryTemplate template;
    boolean isResumed;
    QueryUsage usage = QueryUsage.NONE;
    double charge;
    double ageSeconds;

    /** The part of {@link #ageSeconds} in which the CPU was below its target utilization. */
    double unsaturatedSeconds;

    Ticket(Submission submission, Priority priority, QueryTemplate template) {
        this.submission = submission;
        this.priority = priority;
        this.template = template;
    }

    /** Returns whether an unthrottled query still fetches after its timeout, which only the engine's delays can cause. */
    boolean isOverdue() {
        return charge <= WorkBacklog.MAX_NORMAL_WORK
                && usage.pendingCount() > 0
                && ageSeconds > submission.timeoutMs() / 1e3 + ENDING_SECONDS;
    }
}

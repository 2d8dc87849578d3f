package io.ltq.server.admission;

/** One query's charge. Guarded by the lock of its {@link AdmissionPolicy}, except for {@link #isThrottled}. */
final class Ticket {
    /** Half the default {@code maxDocuments}: above the largest homepage, and below a query through a hub. */
    static final int MAX_ORDINARY_WORK = 25_000;

    /** The loss of a node can delay every running query by this much, which says nothing about the load after it. */
    static final double MAX_FAILOVER_SECONDS = 8;

    final Submission submission;
    final QueryTemplate template;
    final QueryTemplate.Cost expectedCost;
    boolean isBackground;
    QueryUsage usage = QueryUsage.NONE;
    double ageSeconds;

    /** The part of {@link #ageSeconds} in which the node had spare CPU and no standing queue. */
    double unsaturatedSeconds;

    /** The part of {@link #ageSeconds} that was within {@link #MAX_FAILOVER_SECONDS} of the loss of a peer. */
    double failoverSeconds;

    /** The work that the query is expected to cause in all. */
    private volatile double expectedWork;

    private double takenComputationSeconds;

    /** The value of {@link #unsaturatedSeconds} when the query last computed, or 0. */
    private double lastComputationTimeSeconds;

    /** The value of {@link #unsaturatedSeconds} at the first document. The wait for it is no evidence of a low cost. */
    private double observationStartSeconds;

    Ticket(Submission submission, QueryTemplate template) {
        this.submission = submission;
        this.template = template;
        expectedCost = template.predictCost(submission.user());
        expectedWork = predictWork();
    }

    void recordUsage(QueryUsage newUsage) {
        if (usage.fetchedCount() == 0) {
            observationStartSeconds = unsaturatedSeconds;
        }
        usage = newUsage;
        template.recordRunningQuery(usage, unsaturatedSeconds - observationStartSeconds);
        expectedWork = Math.max(predictWork(), usage.getKnownWork());
    }

    /** Returns the computation since the previous call. */
    double takeComputationSeconds() {
        double seconds = Math.max(0, usage.computationSeconds() - takenComputationSeconds);
        takenComputationSeconds += seconds;
        lastComputationTimeSeconds = seconds > 0 ? unsaturatedSeconds : lastComputationTimeSeconds;
        return seconds;
    }

    double getRemainingComputationSeconds() {
        return Math.max(0, expectedCost.computationSeconds() - usage.computationSeconds());
    }

    /** Returns whether the query has not computed for so long, on an unsaturated node, that it must wait for a slow pod. */
    boolean isAwaitingPod() {
        return unsaturatedSeconds - lastComputationTimeSeconds >= QueryTemplate.OBSERVATION_SECONDS;
    }

    long getExpectedWork() {
        return Math.round(expectedWork);
    }

    /** Returns the work that the query is still expected to cause. */
    long getRemainingWork() {
        return Math.round(expectedWork * usage.getPendingShare());
    }

    boolean isVeryLarge() {
        return expectedWork > MAX_ORDINARY_WORK;
    }

    boolean isComputeBound() {
        return expectedCost.computationSeconds() > 0 || usage.computationSeconds() > 0;
    }

    /** Returns whether the query yields to the others once it has reached {@code urlCount} URLs. Thread-safe. */
    boolean isThrottled(int urlCount) {
        return urlCount > (isVeryLarge() ? QueryTemplate.FAN_OUT_URL_COUNT : MAX_ORDINARY_WORK);
    }

    /** Returns whether an ordinary query has outlived its timeout by more than a failover, which only the engine's delays can cause. */
    boolean isOverdue() {
        return !isVeryLarge()
                && !isComputeBound()
                && !submission.isBatch()
                && ageSeconds - Math.min(failoverSeconds, MAX_FAILOVER_SECONDS) > 1 + submission.timeoutMs() / 1e3;
    }

    /** A large cost may be that of skipped URLs, which {@code maxDocuments} does not bound. Nor does it bound prefetches. */
    private double predictWork() {
        double work = template.predictCost(submission.user()).work();
        return work > MAX_ORDINARY_WORK
                ? work
                : Math.max(
                        submission.prefetchCount(),
                        Math.min(work, (double) QueryUsage.OVERHEAD_WORK + submission.maxDocuments()));
    }
}

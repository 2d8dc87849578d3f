package io.ltq.engine.execution;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;

/**
 * Stops an evaluation that outlasts its query's timeout or cancellation. Confined to the query's thread.
 *
 * <p>Both normally end a query as partial, which requires the rows over the documents already read. Evaluation
 * therefore gets a further allowance, linear in its input, and the query fails only beyond that. Neither the timeout
 * nor the allowance counts time in which the query waits for its thread, so overload fails no query here.
 */
final class EvaluationDeadline {
    /** A few tenths of a second. */
    private static final long FIXED_ALLOWANCE_STEPS = 1L << 22;

    private static final long ALLOWANCE_STEPS_PER_INPUT_STEP = 16;
    private static final long NEVER = Long.MAX_VALUE;

    private final QueryTimings timings;
    private final int timeoutMs;
    private long expiryCpuNanos = NEVER;
    private long stepCountAtExpiry = NEVER;

    EvaluationDeadline(QueryTimings timings, int timeoutMs) {
        this.timings = timings;
        this.timeoutMs = timeoutMs;
    }

    /** Lets the deadline pass once the query has run for another {@code remainingNanos}. */
    void startTimer(long remainingNanos) {
        expiryCpuNanos = timings.getTotalCpuNanos() + remainingNanos;
    }

    /** Suspends the deadline while the query fetches, since the traversal has its own. */
    void stopTimer() {
        expiryCpuNanos = NEVER;
        stepCountAtExpiry = NEVER;
    }

    /** Throws {@link LtqException} if the evaluator, with {@code stepCount} steps so far, has used up its allowance. */
    void checkDeadline(boolean isCancelled, long stepCount, long inputStepCount) {
        if (!isCancelled && timings.getTotalCpuNanos() < expiryCpuNanos) {
            return;
        }
        stepCountAtExpiry = Math.min(stepCountAtExpiry, stepCount);
        if (stepCount - stepCountAtExpiry > FIXED_ALLOWANCE_STEPS + ALLOWANCE_STEPS_PER_INPUT_STEP * inputStepCount) {
            throw isCancelled
                    ? new LtqException(
                            ErrorCode.CANCELLED,
                            "the query was cancelled before its answer over the documents read was computed")
                    : new LtqException(
                            ErrorCode.CPU_LIMIT_EXCEEDED,
                            "evaluation did not finish within timeoutMs=" + timeoutMs
                                    + "; look for patterns that share no variable, or raise timeoutMs");
        }
    }
}

package io.ltq.server.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A machine of four cores under an {@link AdmissionPolicy}, on a simulated clock. It spends CPU on fixed overhead, on
 * the documents of its own queries, and on an equal share of all nodes' fetches. Its delay follows the queueing curve
 * below saturation, with noise, and its unprocessed work above it.
 */
final class SimulatedNode {
    static final double STEP_SECONDS = 0.1;

    private static final int CORE_COUNT = 4;
    private static final double OVERHEAD_CORES = 0.6;
    private static final double EXECUTOR_SECONDS_PER_DOCUMENT = 20e-6;
    private static final double OWNER_SECONDS_PER_DOCUMENT = 30e-6;
    private static final double TASK_SECONDS = 0.003;
    private static final double PAUSE_SECONDS = 0.13;

    /** How often per second of its schedule a query waits for its executor, and as often for an owner. */
    private static final int WAITS_PER_SECOND = 6;

    final AdmissionPolicy policy;

    /** The report that peers see, which is up to three steps old. */
    LoadReport receivedReport;

    /** The part of the delay that does not depend on the load. */
    double jitterSeconds;

    double speed;
    double meanPauseIntervalSeconds = 10;
    double delaySeconds;
    int acceptedCount;

    private final DelayFilter delayFilter = new DelayFilter();
    private final RandomGenerator random;
    private final List<SimulatedQuery> queries = new ArrayList<>();
    private LoadReport sentReport;
    private double unprocessedSeconds;
    private int stepCount;

    SimulatedNode(double speed, RandomGenerator random) {
        this.speed = speed;
        this.random = random;
        policy = new AdmissionPolicy(CORE_COUNT, 2, 1);
        sentReport = policy.createReport();
        receivedReport = sentReport;
        stepCount = random.nextInt(2);
    }

    boolean submitQuery(SimulatedClient client, Submission submission, int documentCount) {
        Ticket ticket = policy.isAwaitingEstimate(submission) || policy.findRefusal(submission) != null
                ? null
                : policy.admitQuery(submission);
        acceptedCount += ticket != null ? 1 : 0;
        return ticket != null && queries.add(new SimulatedQuery(client, ticket, documentCount));
    }

    void pauseProcess(double seconds) {
        unprocessedSeconds += seconds;
    }

    /** Advances this node's queries by one step, and returns the number of documents that they fetch. */
    double advanceQueries(double meanOwnerDelaySeconds) {
        double slowdown = 1 + WAITS_PER_SECOND * (delaySeconds + meanOwnerDelaySeconds);
        double throttledSlowdown = Math.max(
                slowdown,
                queries.stream().mapToDouble(SimulatedQuery::getThrottledDemand).sum() / policy.getSpareRate());
        double documentCount = 0;
        for (SimulatedQuery query : queries) {
            documentCount +=
                    query.advanceClock(STEP_SECONDS, query.getThrottledDemand() > 0 ? throttledSlowdown : slowdown);
            policy.recordUsage(query.ticket, query.getUsage());
            if (query.hasEnded()) {
                policy.releaseTicket(query.ticket, false);
            }
        }
        queries.removeIf(SimulatedQuery::hasEnded);
        return documentCount;
    }

    /** Spends one step's CPU on the documents of both roles, and lets the policy sample the result. */
    void processDocuments(double executedCount, double ownedCount, List<LoadReport> peerReports) {
        double cpuSeconds = OVERHEAD_CORES * STEP_SECONDS
                + EXECUTOR_SECONDS_PER_DOCUMENT * executedCount / speed
                + OWNER_SECONDS_PER_DOCUMENT * ownedCount / speed;
        boolean isPaused = random.nextDouble() < STEP_SECONDS / meanPauseIntervalSeconds;
        double demandSeconds = unprocessedSeconds + cpuSeconds / CORE_COUNT + (isPaused ? PAUSE_SECONDS : 0);
        double utilization = Math.min(1, demandSeconds / STEP_SECONDS);
        unprocessedSeconds = Math.max(0, demandSeconds - STEP_SECONDS);
        delaySeconds = jitterSeconds
                + unprocessedSeconds
                + random.nextDouble(0.5, 1.5) * TASK_SECONDS * utilization / Math.max(0.1, 1 - utilization);
        delayFilter.addSample(delaySeconds);
        policy.recordSample(
                new LoadSample(
                        STEP_SECONDS,
                        utilization,
                        delayFilter.getDelaySeconds(),
                        delayFilter.getDelaySeconds(),
                        0,
                        0,
                        false,
                        0),
                peerReports);
        receivedReport = sentReport;
        if (stepCount++ % 2 == 0) {
            sentReport = policy.createReport();
        }
    }
}

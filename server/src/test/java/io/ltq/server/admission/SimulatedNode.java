package io.ltq.server.admission;

import io.ltq.api.QueryRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * A node of four cores under an {@link AdmissionPolicy}, on a simulated clock. A query discovers its documents during
 * its first 1.2 s, their responses arrive between 0.5 s and 2.5 s, and it ends 2 s after the last is processed, as a
 * homepage that waits for failing pods does. All queries share the CPU in proportion to their unprocessed responses.
 */
final class SimulatedNode {
    static final double STEP_SECONDS = 0.1;

    private static final class Query {
        AdmissionPolicy.Ticket ticket;
        int documentCount;
        double processedCount;
        double ageSeconds;
        double endAgeSeconds = Double.POSITIVE_INFINITY;

        double countUnprocessedResponses() {
            return documentCount * Math.min(1, Math.max(0, (ageSeconds - 0.5) / 2)) - processedCount;
        }
    }

    final AdmissionPolicy policy = new AdmissionPolicy(4, 0.9);

    /** For each query, how long after its last response it was still waiting for the CPU. */
    final List<Double> delaysSeconds = new ArrayList<>();

    /** The pressure that peers see, which is up to one step old. */
    double reportedPressure;

    private final double documentsPerSecond;
    private final List<Query> queries = new ArrayList<>();
    private double utilization;

    SimulatedNode(double documentsPerSecond) {
        this.documentsPerSecond = documentsPerSecond;
    }

    boolean submitQuery(String user, int documentCount) {
        Query query = new Query();
        query.documentCount = documentCount;
        query.ticket = policy.tryAdmitQuery(user, 0, QueryRequest.DEFAULT_MAX_DOCUMENTS);
        return query.ticket != null && queries.add(query);
    }

    void advanceClock() {
        queries.forEach(query -> query.ageSeconds += STEP_SECONDS);
        double load =
                queries.stream().mapToDouble(Query::countUnprocessedResponses).sum()
                        / (documentsPerSecond * STEP_SECONDS);
        queries.removeIf(query -> advanceQuery(query, 1 / Math.max(1, load)));
        utilization += 0.18 * (Math.min(1, load) - utilization);
        policy.recordSample(new LoadSample(STEP_SECONDS, utilization, 0, 0));
        reportedPressure = policy.getPressure();
    }

    private boolean advanceQuery(Query query, double processedShare) {
        query.processedCount += processedShare * query.countUnprocessedResponses();
        int settledCount = (int) Math.round(query.processedCount);
        int knownCount = (int) Math.pow(query.documentCount, Math.min(1, query.ageSeconds / 1.2));
        policy.recordProgress(query.ticket, settledCount, Math.max(0, knownCount - settledCount));
        if (settledCount >= 0.999 * query.documentCount && Double.isInfinite(query.endAgeSeconds)) {
            query.endAgeSeconds = query.ageSeconds + 2;
            delaysSeconds.add(query.ageSeconds - 2.5);
        }
        boolean ended = query.ageSeconds >= query.endAgeSeconds;
        if (ended) {
            policy.releaseTicket(query.ticket, false);
        }
        return ended;
    }
}

package io.ltq.server.admission;

/**
 * A homepage on a simulated clock. Without queues it discovers its documents during its first 1.2 s, their responses
 * arrive between 0.5 s and 2 s, and it ends after 5.5 s, because it waits for failing pods. Queues slow this schedule.
 */
final class SimulatedQuery {
    static final double LAST_RESPONSE_SECONDS = 2;

    private static final double FIRST_RESPONSE_SECONDS = 0.5;
    private static final double DISCOVERY_SECONDS = 1.2;
    private static final double END_SECONDS = 5.5;

    final SimulatedClient client;
    final Ticket ticket;
    private final int documentCount;
    private double scheduleSeconds;
    private double ageSeconds;

    SimulatedQuery(SimulatedClient client, Ticket ticket, int documentCount) {
        this.client = client;
        this.ticket = ticket;
        this.documentCount = documentCount;
    }

    /** Advances by {@code seconds} at {@code slowdown}, and returns the number of documents that this fetches. */
    double advanceClock(double seconds, double slowdown) {
        double previousCount = getFetchedCount();
        double remainingSeconds = (LAST_RESPONSE_SECONDS - scheduleSeconds) * slowdown;
        if (remainingSeconds > 0 && remainingSeconds <= seconds) {
            client.latencyRatios.add((ageSeconds + remainingSeconds) / LAST_RESPONSE_SECONDS);
        }
        scheduleSeconds += seconds / slowdown;
        ageSeconds += seconds;
        return getFetchedCount() - previousCount;
    }

    /** Returns the documents per second that this query would fetch now without the throttle; 0 if it is exempt. */
    double getThrottledDemand() {
        boolean isFetching = scheduleSeconds >= FIRST_RESPONSE_SECONDS && scheduleSeconds < LAST_RESPONSE_SECONDS;
        return isFetching && documentCount > Ticket.MAX_ORDINARY_WORK
                ? documentCount / (LAST_RESPONSE_SECONDS - FIRST_RESPONSE_SECONDS)
                : 0;
    }

    QueryUsage getUsage() {
        int fetchedCount = (int) getFetchedCount();
        int knownCount = (int) Math.pow(documentCount, Math.min(1, scheduleSeconds / DISCOVERY_SECONDS));
        return new QueryUsage(fetchedCount, Math.max(0, knownCount - fetchedCount), 0, 0);
    }

    boolean hasEnded() {
        return scheduleSeconds >= END_SECONDS;
    }

    private double getFetchedCount() {
        double share = (scheduleSeconds - FIRST_RESPONSE_SECONDS) / (LAST_RESPONSE_SECONDS - FIRST_RESPONSE_SECONDS);
        return documentCount * Math.min(1, Math.max(0, share));
    }
}

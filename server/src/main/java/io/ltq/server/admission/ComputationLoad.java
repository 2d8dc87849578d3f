package io.ltq.server.admission;

/**
 * The use of the node's threads by compute-bound queries in one sampling interval. Queries that compute at once share the
 * threads, so their number bounds their slowdown, however wrong their estimates are.
 *
 * @param queriesPerLoop the compute-bound queries that computed, per query loop
 * @param threadsPerLoop the mean number of threads that they used, per query loop
 * @param awaitsParsers whether they are several, and bodies waited for a thread. One query can use nearly all parsers
 */
record ComputationLoad(double queriesPerLoop, double threadsPerLoop, boolean awaitsParsers) {
    static final ComputationLoad NONE = new ComputationLoad(0, 0, false);

    /** Below this, the queries mostly wait for pods and not for each other. */
    private static final double MIN_CONTENDED_THREADS_PER_LOOP = 0.5;

    /** Takes the computation of {@code tickets} since the previous call. */
    static ComputationLoad measureTickets(Iterable<Ticket> tickets, LoadSample sample, int queryLoopCount) {
        int queryCount = 0;
        double usedSeconds = 0;
        for (Ticket ticket : tickets) {
            double seconds = ticket.takeComputationSeconds();
            queryCount += seconds > 0 ? 1 : 0;
            usedSeconds += seconds;
        }
        return new ComputationLoad(
                (double) queryCount / queryLoopCount,
                usedSeconds / sample.intervalSeconds() / queryLoopCount,
                queryCount > 1 && sample.parserWaitingCount() >= 1);
    }

    /** Returns whether at least {@code minQueriesPerLoop} queries compete for each loop. */
    boolean isContended(int minQueriesPerLoop) {
        return queriesPerLoop >= minQueriesPerLoop && threadsPerLoop >= MIN_CONTENDED_THREADS_PER_LOOP;
    }
}

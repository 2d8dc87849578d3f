package io.ltq.server.admission;

import java.util.HashSet;
import java.util.Set;

/**
 * The tickets of one node. A rate limit alone lets queries accumulate while anything keeps them from ending, such as a
 * slow owner, so their ages are a second limit that depends on no setting and no estimate. Not thread-safe.
 */
final class RunningQueries {
    /** A failover makes fewer queries than this overdue, and only for seconds. */
    private static final double MAX_OVERDUE_SHARE = 0.25;

    /** The default timeout, within which a resumed query has repeated its traversal. */
    private static final double RECENT_TAKEOVER_SECONDS = 10;

    private final Set<Ticket> tickets = new HashSet<>();
    private final int coreCount;
    private PoolLoad poolLoad = new PoolLoad(false, 0);
    private int probeCount;
    private int overdueCount;
    private int overdueNormalCount;

    RunningQueries(int coreCount) {
        this.coreCount = coreCount;
    }

    void addTicket(Ticket ticket) {
        tickets.add(ticket);
        probeCount += ticket.isProbe ? 1 : 0;
    }

    void removeTicket(Ticket ticket) {
        tickets.remove(ticket);
        probeCount -= ticket.isProbe ? 1 : 0;
    }

    void setPoolLoad(PoolLoad load) {
        poolLoad = load;
    }

    void advanceClock(double seconds, boolean isSaturated) {
        overdueCount = 0;
        overdueNormalCount = 0;
        for (Ticket ticket : tickets) {
            ticket.ageSeconds += seconds;
            ticket.unsaturatedSeconds += isSaturated ? 0 : seconds;
            if (ticket.isOverdue()) {
                overdueCount++;
                overdueNormalCount += ticket.priority == Priority.NORMAL ? 1 : 0;
            }
        }
    }

    Set<Ticket> getTickets() {
        return tickets;
    }

    int getCount() {
        return tickets.size();
    }

    /**
     * Returns whether too many of the queries that one of {@code priority} competes with are overdue, or will be. One provider can
     * make its queries wait for connections, so that wait counts only if it is widespread.
     */
    boolean isAccumulating(Priority priority) {
        int count = priority == Priority.NORMAL ? overdueNormalCount : overdueCount;
        return poolLoad.hasWidespreadBacklog()
                || count - poolLoad.delayedQueryCount() > Math.max(coreCount, MAX_OVERDUE_SHARE * tickets.size());
    }

    /** Returns whether {@code template} is new and a further query cannot be a probe: one per template and core may run. */
    boolean isNewTemplateBurst(QueryTemplate template) {
        return template.isNew() && (template.hasRunningQueries() || probeCount >= coreCount);
    }

    /** Returns the remaining work of the very large queries. */
    double computeVeryLargeWork() {
        return tickets.stream()
                .filter(ticket -> ticket.charge.isVeryLarge())
                .mapToDouble(ticket ->
                        ticket.charge.getWork() - ticket.usage.getCost().getWork())
                .sum();
    }

    /** Returns the work of the latest takeovers. A very large query counts only until it is throttled. */
    double computeTakeoverWork() {
        return tickets.stream()
                .filter(ticket -> ticket.isResumed && ticket.ageSeconds < RECENT_TAKEOVER_SECONDS)
                .mapToDouble(ticket -> Math.min(ticket.charge.getWork(), WorkBacklog.MAX_NORMAL_WORK))
                .sum();
    }
}

package io.ltq.server.admission;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** The tickets of one node and the sums of their work. A ticket changes only while it is removed. Not thread-safe. */
final class WorkInFlight {
    private final Set<Ticket> tickets = new LinkedHashSet<>();
    private final Map<String, Long> workByUser = new HashMap<>();
    private long foregroundWork;
    private long backgroundWork;
    private long veryLargeWork;

    void addTicket(Ticket ticket) {
        tickets.add(ticket);
        addWork(ticket, 1);
    }

    void removeTicket(Ticket ticket) {
        tickets.remove(ticket);
        addWork(ticket, -1);
    }

    Collection<Ticket> getTickets() {
        return tickets;
    }

    /** Returns the remaining work that a new query competes with. Very large queries yield, so theirs is not included. */
    long getCompetingWork(boolean isBackground) {
        return foregroundWork + (isBackground ? backgroundWork : 0);
    }

    long getVeryLargeWork() {
        return veryLargeWork;
    }

    /** Returns the whole work of the running interactive queries of {@code user}, including what is done. */
    long getUserWork(String user) {
        return workByUser.getOrDefault(user, 0L);
    }

    private void addWork(Ticket ticket, int sign) {
        long work = sign * ticket.getRemainingWork();
        if (ticket.isVeryLarge()) {
            veryLargeWork += work;
        } else if (ticket.isBackground) {
            backgroundWork += work;
        } else {
            foregroundWork += work;
        }
        if (ticket.submission.isBatch()) {
            return;
        }
        long userWork = getUserWork(ticket.submission.user()) + sign * ticket.getExpectedWork();
        workByUser.compute(ticket.submission.user(), (user, previous) -> userWork == 0 ? null : userWork);
    }
}

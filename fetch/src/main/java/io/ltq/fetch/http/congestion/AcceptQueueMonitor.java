package io.ltq.fetch.http.congestion;

import static io.ltq.fetch.FetchTimes.GRACE_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static io.ltq.fetch.FetchTimes.SURPLUS_IDLE_NANOS;
import static io.ltq.fetch.FetchTimes.TRANSIT_NANOS;

import java.util.ArrayList;
import java.util.List;

/**
 * Detects a backlog: a plain HTTP/1.1 server answers on old connections while new ones wait in its kernel's accept queue, as at its
 * connection limit. Slow responses, stalled pods and a server that hangs are no evidence of that. See journal/http-congestion.md.
 *
 * <p>Times are on the running clock. Confined to its event loop.
 */
public final class AcceptQueueMonitor {
    /** Too many consecutive connections for all of them to have gone to stalled pods. */
    static final int MIN_BACKLOG_LENGTH = 32;

    /** Applies after a backlog, so that the waiting requests do not cause the next. */
    static final int MAX_UNACCEPTED_COUNT = 48;

    private static final int MAX_ENTRY_COUNT = 4096;

    /** The first request of a connection. */
    public static final class Entry {
        private final long sentNanos;
        private long queuedUntilNanos = Long.MAX_VALUE;

        private Entry(long sentNanos) {
            this.sentNanos = sentNanos;
        }
    }

    /** Those whose connections are not known to be accepted, oldest first. */
    private final List<Entry> entries = new ArrayList<>();

    private long latestAnsweredSentNanos = -1;
    private long lastBacklogNanos = -SILENCE_NANOS;
    private long nextProbeNanos;
    private int releasedCount;

    /** Records the first request of a connection that is not known to be accepted. */
    public Entry recordFirstRequest(long sentNanos) {
        nextProbeNanos = sentNanos + TRANSIT_NANOS;
        Entry entry = new Entry(sentNanos);
        if (entries.size() < MAX_ENTRY_COUNT) {
            entries.add(entry);
        }
        return entry;
    }

    /** Records that the server has reacted to {@code entry}, and so has accepted all earlier connections. */
    public void recordAccept(Entry entry, long nowNanos) {
        long queuedUntilNanos = hadRecentBacklog(nowNanos) ? nowNanos : 0;
        int acceptedCount = 0;
        while (acceptedCount < entries.size() && entries.get(acceptedCount).sentNanos <= entry.sentNanos) {
            entries.get(acceptedCount++).queuedUntilNanos = queuedUntilNanos;
        }
        entries.subList(0, acceptedCount).clear();
        releasedCount = Math.max(0, releasedCount - acceptedCount);
    }

    /** Records a response, on any connection, to a request from {@code sentNanos}. */
    public void recordResponse(long sentNanos) {
        latestAnsweredSentNanos = Math.max(latestAnsweredSentNanos, sentNanos);
    }

    /** Returns when the newest request that has had a response was sent, or -1. */
    public long getLatestAnsweredSentNanos() {
        return latestAnsweredSentNanos;
    }

    /** Returns until when {@code entry} may have waited in a backlog. */
    public long getQueuedUntilNanos(Entry entry, long nowNanos) {
        updateBacklog(nowNanos);
        return entry.queuedUntilNanos <= nowNanos ? entry.queuedUntilNanos : lastBacklogNanos;
    }

    public boolean hadRecentBacklog(long nowNanos) {
        return hadBacklogWithin(SILENCE_NANOS, nowNanos);
    }

    public boolean hadBacklogWithin(long periodNanos, long nowNanos) {
        updateBacklog(nowNanos);
        return nowNanos - lastBacklogNanos < periodNanos;
    }

    /** Returns how many connection attempts may be in progress. One is allowed per transit time, to refute a wrongly inferred backlog. */
    public int getAttemptLimit(long nowNanos) {
        return hadRecentBacklog(nowNanos)
                ? Math.max(MAX_UNACCEPTED_COUNT - entries.size(), nowNanos >= nextProbeNanos ? 1 : 0)
                : Integer.MAX_VALUE;
    }

    /** Returns whether the caller is to close a connection that has been idle for {@code idleNanos}, so that the server can accept another. */
    public boolean tryReleaseConnection(long idleNanos, long nowNanos) {
        boolean isNeeded = updateBacklog(nowNanos) && releasedCount < entries.size();
        releasedCount += isNeeded ? 1 : 0;
        return isNeeded || (idleNanos >= SURPLUS_IDLE_NANOS && hadRecentBacklog(nowNanos));
    }

    private boolean updateBacklog(long nowNanos) {
        // A backlog lasts until the last of its connections is accepted, which a stalled pod never shows.
        boolean hasRemainder = !entries.isEmpty()
                && entries.get(0).sentNanos <= lastBacklogNanos
                && nowNanos - entries.get(0).sentNanos < GRACE_NANOS;
        int minLength = hasRemainder ? 1 : MIN_BACKLOG_LENGTH;
        boolean hasBacklog = entries.size() >= minLength
                && latestAnsweredSentNanos - entries.get(minLength - 1).sentNanos >= 2 * TRANSIT_NANOS
                && nowNanos - latestAnsweredSentNanos < SILENCE_NANOS;
        if (hasBacklog) {
            lastBacklogNanos = nowNanos;
        }
        return hasBacklog;
    }
}

package io.ltq.api.client;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.ManifestEntry;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refreshes a query at intervals, and returns each result whose rows differ from the previous one's. It backs off while
 * the cluster is busy or unavailable. One thread reads a watch and runs its refreshes; any thread may close it.
 */
public final class QueryWatch implements Iterable<WatchUpdate>, AutoCloseable {
    private static final long MIN_BACKOFF_MILLIS = 1_000;
    private static final long MAX_BACKOFF_MILLIS = 60_000;

    /** A later refresh may succeed after each of these. */
    private static final Set<ErrorCode> TEMPORARY_CODES = Set.of(
            ErrorCode.BUSY, ErrorCode.UNAVAILABLE, ErrorCode.QUERY_NOT_FOUND, ErrorCode.REQUIRED_DOCUMENT_UNAVAILABLE);

    private final long intervalMillis;
    private final CountDownLatch closeLatch = new CountDownLatch(1);
    private final RowTracker tracker;
    private QueryResult latest;
    private volatile SubmittedQuery runningQuery;

    QueryWatch(QueryResult initial, Duration interval) {
        intervalMillis = interval.toMillis();
        if (intervalMillis < 1) {
            throw new IllegalArgumentException("interval must be at least 1 ms, got " + interval);
        }
        latest = initial;
        runningQuery = initial.query();
        List<ManifestEntry> documents = null;
        try {
            documents = loadDocuments(initial);
        } catch (LtqException failure) {
            requireTemporary(failure);
        }
        tracker = new RowTracker(initial.rows(), documents);
    }

    /**
     * Blocks until the rows have changed.
     *
     * @return null after {@link #close()}, and if the thread is interrupted
     * @throws LtqException if a refresh fails for a lasting cause
     */
    public @Nullable WatchUpdate readUpdate() {
        long delayMillis = intervalMillis;
        while (waitUnlessClosed(RetryingTransport.addJitter(delayMillis))) {
            try {
                WatchUpdate update = refreshResult();
                if (update != null) {
                    return update;
                }
                delayMillis = intervalMillis;
            } catch (LtqException failure) {
                if (!isClosed()) {
                    requireTemporary(failure);
                }
                long doubledMillis = Math.min(Math.max(2 * delayMillis, MIN_BACKOFF_MILLIS), MAX_BACKOFF_MILLIS);
                delayMillis = Math.max(doubledMillis, intervalMillis);
            }
        }
        return null;
    }

    @Override
    public Iterator<WatchUpdate> iterator() {
        return Stream.generate(this::readUpdate).takeWhile(Objects::nonNull).iterator();
    }

    /** Ends the watch at once or, if it waits for a submission or a manifest, after that call. */
    @Override
    public void close() {
        closeLatch.countDown();
        runningQuery.close();
    }

    private @Nullable WatchUpdate refreshResult() {
        SubmittedQuery query = latest.refresh();
        runningQuery = query;
        if (isClosed()) {
            query.close();
        }
        latest = query.collectResult();
        if (!tracker.needsManifest(latest.rows())) {
            return null;
        }
        RowTracker.Changes changes = tracker.applyAnswer(latest.rows(), loadDocuments(latest));
        return changes == null
                ? null
                : new WatchUpdate(latest, changes.addedRows(), changes.removedRows(), changes.unconfirmedRows());
    }

    private boolean isClosed() {
        return closeLatch.getCount() == 0;
    }

    private boolean waitUnlessClosed(long delayMillis) {
        try {
            return !closeLatch.await(delayMillis, TimeUnit.MILLISECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private static List<ManifestEntry> loadDocuments(QueryResult result) {
        return result.query().getClient().getManifest(result.id()).documents();
    }

    private static void requireTemporary(LtqException failure) {
        if (!TEMPORARY_CODES.contains(failure.getCode())) {
            throw failure;
        }
    }
}

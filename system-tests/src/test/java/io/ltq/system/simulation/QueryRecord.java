package io.ltq.system.simulation;

import io.ltq.api.ManifestEntry;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one client has sent and received, over all its streams. */
class QueryRecord {
    final QueryRequest request;
    final @Nullable String user;
    final long submittedNanos;

    final List<QueryEvent.Row> rows = new ArrayList<>();
    /** When each of {@link #rows} arrived. */
    final List<Long> rowNanos = new ArrayList<>();

    final List<ManifestEntry> manifest = new ArrayList<>();
    /** The failed calls, other than {@code unavailable} and a {@code busy} for the submission. */
    final List<Throwable> errors = new ArrayList<>();

    /** Null unless the query was accepted. */
    @Nullable
    String id;

    @Nullable
    QueryEvent terminalEvent;

    long endedNanos;
    boolean refusedAsBusy;

    QueryRecord(QueryRequest request, @Nullable String user, long submittedNanos) {
        this.request = request;
        this.user = user;
        this.submittedNanos = submittedNanos;
    }

    boolean isRunning() {
        return id != null && terminalEvent == null;
    }
}

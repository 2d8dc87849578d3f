package io.ltq.engine.execution;

import io.ltq.api.CriticalPath;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryDelay;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.engine.record.LoggedQuery;
import io.ltq.engine.record.ManifestReader;
import io.ltq.engine.record.QueryEnding;
import io.ltq.engine.record.QueryHeader;
import io.ltq.engine.record.StoredEntry;
import io.ltq.engine.spi.DelayAccount;
import io.ltq.engine.traversal.refresh.PreviousQuery;
import io.ltq.engine.traversal.refresh.RetainedDocuments;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What readers see of one query. The query's thread publishes, and any thread reads. Once the query has stopped, this
 * object refers to nothing but its header, rows, encoded manifest and retained documents.
 */
final class QueryState implements QueryHandle {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryState.class);
    private static final int FIXED_BYTES = 1024;

    /** The commands that a running query accepts from any thread. */
    interface Control {
        void requestCancel();

        void requestAbandonment();
    }

    private final QueryHeader header;
    private final long headerBytes;
    private final ResultRows rows;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> stopFuture = new CompletableFuture<>();
    private volatile @Nullable Control control;

    private volatile int durableRowCount;
    private volatile ExecutionSnapshot snapshot = ExecutionSnapshot.EMPTY;
    private volatile boolean isComputeBound;
    private volatile Supplier<@Nullable QueryDelay> delaySource = () -> null;
    private volatile QueryEvent.@Nullable Preview preview;
    private volatile @Nullable Settlement settlement;
    private volatile @Nullable RetainedDocuments retainedDocuments;
    private volatile @Nullable QueryEnding ending;
    private volatile boolean isAbandoned;

    private final Object finalOrderLock = new Object();
    private int @Nullable [] finalOrder;

    QueryState(LoggedQuery logged) {
        header = logged.header();
        headerBytes = FIXED_BYTES + header.countCharacters();
        rows = new ResultRows(header.accepted().variables());
        ResultRows.Appender appender = rows.createAppender(logged.dictionary());
        logged.rows().forEach(row -> appender.addRow(row.rank(), row.terms()));
        durableRowCount = rows.getSize();
    }

    static QueryState ofStoppedQuery(LoggedQuery logged) {
        QueryState state = new QueryState(logged);
        state.publishStop(logged.ending());
        return state;
    }

    /** Returns all rows, including those that are not durable and thus not visible yet. */
    ResultRows getRows() {
        return rows;
    }

    boolean hasReuseScope(@Nullable String scope) {
        return header.hasReuseScope(scope);
    }

    void setRetainedDocuments(RetainedDocuments documents) {
        retainedDocuments = documents;
    }

    @Nullable
    RetainedDocuments getRetainedDocuments() {
        return retainedDocuments;
    }

    /** Returns this query as the {@code previous} of one that was accepted at {@code acceptedAtNanos}. */
    PreviousQuery createPreviousQuery(long acceptedAtNanos, int reuseSeconds) {
        RetainedDocuments documents = retainedDocuments;
        Stream<String> readUrls;
        if (getTerminalEvent() instanceof QueryEvent.End) {
            readUrls = StreamSupport.stream(
                            Spliterators.spliteratorUnknownSize(iterateManifest(), Spliterator.ORDERED), false)
                    .filter(entry -> entry.outcome() == Outcome.READ)
                    .map(ManifestEntry::url);
        } else {
            readUrls = documents == null ? Stream.empty() : documents.listReadUrls().stream();
        }
        return new PreviousQuery(documents, readUrls, acceptedAtNanos, reuseSeconds);
    }

    void publishStart(Control newControl) {
        control = newControl;
    }

    void publishRowCount(int rowCount) {
        if (rowCount > durableRowCount) {
            durableRowCount = rowCount;
            notifyListeners();
        }
    }

    void publishPreview(QueryEvent.Preview newPreview) {
        preview = newPreview;
        notifyListeners();
    }

    /** Requires that all rows have been appended to the log. */
    void publishSettled(QueryEvent.Settled event) {
        settlement = new Settlement(event, rows.getSize());
        notifyListeners();
    }

    void publishSnapshot(ExecutionSnapshot newSnapshot) {
        snapshot = newSnapshot;
    }

    void publishDelays(DelayAccount account) {
        delaySource = account::summarizeDelay;
    }

    void markComputeBound() {
        isComputeBound = true;
    }

    /** Publishes the durable {@code newEnding} or, if that is null, abandonment. */
    void publishStop(@Nullable QueryEnding newEnding) {
        // The account references its sources, and through them the whole traversal.
        QueryDelay finalDelay = getDelay();
        delaySource = () -> finalDelay;
        control = null;
        snapshot = ExecutionSnapshot.ofCounts(
                newEnding != null && newEnding.event() instanceof QueryEvent.End end
                        ? end.counts()
                        : snapshot.getCounts(),
                snapshot.cpuNanos());
        ending = newEnding;
        isAbandoned = newEnding == null;
        preview = null;
        if (newEnding == null) {
            releaseDocuments();
        }
        notifyListeners();
        stopFuture.complete(null);
    }

    @Override
    public boolean isOwnedBy(@Nullable String owner) {
        return header.isOwnedBy(owner);
    }

    @Override
    public QueryRequest getRequest() {
        return header.request();
    }

    @Override
    public boolean requiresPodCredential() {
        return header.hasPodCredential();
    }

    @Override
    public QueryEvent.Accepted getAccepted() {
        return header.accepted();
    }

    @Override
    public int getRowCount() {
        return durableRowCount;
    }

    @Override
    public QueryEvent.Row getRow(int offset) {
        return rows.getRow(Objects.checkIndex(offset, durableRowCount));
    }

    @Override
    public boolean visitRow(int offset, int maxBytes, RowVisitor visitor) {
        return rows.visitRow(Objects.checkIndex(offset, durableRowCount), maxBytes, visitor);
    }

    @Override
    public QueryEvent.@Nullable Preview getPreview() {
        return preview;
    }

    @Override
    public @Nullable Settlement getSettlement() {
        return settlement;
    }

    @Override
    public void releaseDocuments() {
        Optional.ofNullable(retainedDocuments).ifPresent(RetainedDocuments::releaseDocuments);
    }

    @Override
    public void changeCaller(Caller caller) {
        if (!hasReuseScope(caller.reuseScope())) {
            releaseDocuments();
        }
    }

    @Override
    public QueryEvent.Progress getProgress() {
        ExecutionSnapshot current = snapshot;
        return new QueryEvent.Progress(current.getCount(Outcome.READ), current.pendingCount(), current.getCounts());
    }

    @Override
    public @Nullable QueryEvent getTerminalEvent() {
        QueryEnding current = ending;
        return current == null ? null : current.event();
    }

    @Override
    public boolean isAbandoned() {
        return isAbandoned;
    }

    @Override
    public int[] getOffsetsInFinalOrder() {
        requireEnd();
        synchronized (finalOrderLock) {
            if (finalOrder == null) {
                finalOrder = rows.sortOffsets();
            }
            return finalOrder;
        }
    }

    @Override
    public Iterator<StoredEntry> iterateStoredEntries() {
        return new ManifestReader(requireEnd().manifest());
    }

    @Override
    public String getExplanation() {
        QueryEnding current = ending;
        return header.planDescription() + (current == null ? "" : current.executionDescription());
    }

    @Override
    public @Nullable CriticalPath getCriticalPath() {
        QueryEnding current = ending;
        return current == null ? null : current.criticalPath();
    }

    @Override
    public long getCpuNanos() {
        return snapshot.cpuNanos();
    }

    @Override
    public int getUrlCount() {
        return snapshot.urlCount();
    }

    @Override
    public @Nullable QueryDelay getDelay() {
        return delaySource.get();
    }

    @Override
    public boolean isComputeBound() {
        return isComputeBound;
    }

    @Override
    public long getRetainedBytes() {
        return getRetainedBytes(snapshot);
    }

    /** Returns the size that the query has once {@code newSnapshot} is published. */
    long getRetainedBytes(ExecutionSnapshot newSnapshot) {
        QueryEnding current = ending;
        int endingBytes = current == null
                ? 0
                : Integer.BYTES * durableRowCount
                        + current.manifest().length
                        + current.executionDescription().length()
                        + current.countPathCharacters();
        return headerBytes + rows.getRetainedBytes() + newSnapshot.workingBytes() + endingBytes;
    }

    @Override
    public long getMaxRowBytes() {
        return rows.getMaxRowBytes();
    }

    @Override
    public void cancelQuery() {
        Optional.ofNullable(control).ifPresent(Control::requestCancel);
    }

    @Override
    public void abandonQuery() {
        Optional.ofNullable(control).ifPresent(Control::requestAbandonment);
    }

    @Override
    public CompletableFuture<Void> getStopFuture() {
        return stopFuture.copy();
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public void removeListener(Runnable listener) {
        listeners.remove(listener);
    }

    private QueryEnding requireEnd() {
        QueryEnding current = ending;
        if (current == null) {
            throw new LtqException(
                    ErrorCode.NOT_FINISHED, "query " + header.accepted().id() + " has not ended");
        }
        if (current.event() instanceof QueryEvent.Failure failure) {
            throw new LtqException(failure.code(), failure.detail());
        }
        return current;
    }

    private void notifyListeners() {
        for (Runnable listener : listeners) {
            try {
                listener.run();
            } catch (RuntimeException e) {
                LOGGER.atWarn()
                        .addKeyValue("query_id", getIdPrefix())
                        .setCause(e)
                        .log("A listener of a query failed");
            }
        }
    }
}

package io.ltq.engine.execution;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryEvent;
import io.ltq.engine.evaluation.RowSink;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.record.LoggedQuery;
import io.ltq.engine.record.QueryEnding;
import io.ltq.engine.record.RecordWriter;
import io.ltq.engine.spi.QueryLog;
import io.ltq.engine.traversal.Traversal;
import io.ltq.engine.traversal.graph.PinnedDocument;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Writes one query's log and publishes rows once they are durable. Confined to the query's thread.
 *
 * <p>A row and the documents that it pins are in one record. Rows that share a record with the manifest pin nothing,
 * because that query is never resumed.
 */
final class ResultCommitter implements RowSink {
    private static final int PIN_TERMS_PER_CALL = 16_384;

    /** Covers the ticks in one group commit interval, so that rows do not wait for two commits. See journal/row-latency.md. */
    private static final int MAX_OUTSTANDING_APPENDS = 16;

    private static final int UNKNOWN_COUNT = Integer.MAX_VALUE;

    private final QueryLog log;
    private final QueryState state;
    private final ResultRows.Appender rows;
    private final TermDictionary dictionary;
    private final Int2LongMap reusedEntries;
    private final long maxRowBytes;
    private final Runnable wakeUpAction;

    /** Each completes once its record and all earlier ones are durable, and their rows published. */
    private final Deque<CompletableFuture<Void>> appends = new ArrayDeque<>();

    private final BitSet supportingDocuments = new BitSet();
    private final IntArrayList unpinnedDocuments = new IntArrayList();
    private final IntArrayList lastRowDocuments = new IntArrayList();
    private final Queue<PinnedDocument> unwrittenPins = new ArrayDeque<>();
    private RecordWriter writer;
    private boolean isCommitting;
    private int durableAppendCount;

    /** The number of appends up to the one that pins the required documents. */
    private int requiredAppendCount = UNKNOWN_COUNT;

    private boolean hasFailed;

    /** Whether a preview has been published or a row appended. */
    private boolean hasFirstResult;

    /** Creates a committer; {@code wakeUpAction} runs, on any thread, when an append fails or one that the query waits for succeeds. */
    ResultCommitter(QueryLog log, QueryState state, LoggedQuery logged, long maxRowBytes, Runnable wakeUpAction) {
        this.maxRowBytes = maxRowBytes;
        this.log = log;
        this.state = state;
        dictionary = logged.dictionary();
        reusedEntries = logged.reusedEntries();
        this.wakeUpAction = wakeUpAction;
        rows = state.getRows().createAppender(dictionary);
        writer = new RecordWriter(dictionary);
    }

    @Override
    public void acceptRow(int[] terms, int[] sortKey, int rank, IntList documentIndexes) {
        if (ResultRows.measureEncodedRow(state.getAccepted().variables(), terms, dictionary) > maxRowBytes) {
            throw new LtqException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED, "one row has more than " + maxRowBytes + " bytes as JSON");
        }
        rows.addRow(rank, terms);
        writer.writeRow(rank, terms, sortKey);
        lastRowDocuments.clear();
        for (int position = 0; position < documentIndexes.size(); position++) {
            addSupportingDocument(documentIndexes.getInt(position));
            lastRowDocuments.add(documentIndexes.getInt(position));
        }
    }

    /** Appends this executor's first record, whose item {@code itemWriter} writes. */
    void commitFirstRecord(Consumer<RecordWriter> itemWriter) {
        itemWriter.accept(writer);
        appendRecord(0);
    }

    /** Starts to commit the pending rows, of which there must be some. They must not need a closed document set. */
    void startCommit(Traversal traversal) {
        unpinnedDocuments.forEach((int documentIndex) -> traversal.pinDocument(documentIndex, unwrittenPins::add));
        unpinnedDocuments.clear();
        isCommitting = true;
        continueCommit();
    }

    /** Starts to commit the required documents, ahead of all rows or together with the first. */
    void startRequiredCommit(IntCollection documentIndexes, Traversal traversal) {
        if (documentIndexes.isEmpty()) {
            requiredAppendCount = 0;
            return;
        }
        documentIndexes.forEach((int documentIndex) -> addSupportingDocument(documentIndex));
        requiredAppendCount = durableAppendCount + appends.size() + 1;
        startCommit(traversal);
    }

    boolean hasStartedRequiredCommit() {
        return requiredAppendCount != UNKNOWN_COUNT;
    }

    boolean areRequiredDocumentsDurable() {
        return durableAppendCount >= requiredAppendCount;
    }

    /** Encodes a bounded part of the commit's pins, and appends the record after the last. */
    void continueCommit() {
        for (int budget = PIN_TERMS_PER_CALL; budget > 0; ) {
            int termCount = writer.continuePin(budget);
            if (termCount > 0) {
                budget -= termCount;
            } else if (!unwrittenPins.isEmpty()) {
                startPin(unwrittenPins.remove());
            } else {
                isCommitting = false;
                appendResults(state.getRows().getSize());
                return;
            }
        }
    }

    /** Returns whether {@link #continueCommit} has work. No row may be added meanwhile. */
    boolean isCommitting() {
        return isCommitting;
    }

    /** Appends the last record. An end includes the pending rows; a failure discards them. */
    void commitEnding(QueryEnding ending) {
        boolean isFailure = ending.event() instanceof QueryEvent.Failure;
        if (isFailure) {
            writer = new RecordWriter(dictionary);
        }
        writer.writeEnding(ending);
        appendResults(isFailure ? 0 : state.getRows().getSize());
        appends.getLast().thenRun(wakeUpAction);
    }

    /** Reports that a preview exists. The client receives it once the first record is durable. */
    void recordPreview() {
        if (!hasFirstResult && !hasDurableRecord()) {
            log.expediteAppends();
        }
        hasFirstResult = true;
    }

    void removeCompletedAppends() {
        while (!hasFailed && !appends.isEmpty() && appends.element().isDone()) {
            hasFailed = appends.remove().isCompletedExceptionally();
            durableAppendCount += hasFailed ? 0 : 1;
        }
    }

    boolean hasDurableRecord() {
        return durableAppendCount > 0;
    }

    /** Returns whether rows may be appended now. */
    boolean mayStartCommit() {
        return appends.size() < MAX_OUTSTANDING_APPENDS;
    }

    boolean hasOutstandingAppends() {
        return !appends.isEmpty();
    }

    /** Returns whether an append has failed, which means that this executor has lost the query. */
    boolean hasFailed() {
        return hasFailed;
    }

    /** Returns the indexes of the documents that support the last row. */
    IntList getLastRowDocuments() {
        return lastRowDocuments;
    }

    int getPendingBytes() {
        return writer.getPendingBytes();
    }

    private void startPin(PinnedDocument document) {
        if (reusedEntries.containsKey(document.urlTerm())) {
            writer.writeReuse(document.urlTerm(), reusedEntries.get(document.urlTerm()));
        }
        writer.startPin(document);
    }

    private void addSupportingDocument(int documentIndex) {
        if (!supportingDocuments.get(documentIndex)) {
            supportingDocuments.set(documentIndex);
            unpinnedDocuments.add(documentIndex);
        }
    }

    private void appendResults(int rowCount) {
        appendRecord(rowCount);
        if (!hasFirstResult) {
            log.expediteAppends();
            hasFirstResult = rowCount > 0;
        }
    }

    /** The log's thread publishes the first {@code rowCount} rows, which saves a slice per record. */
    private void appendRecord(int rowCount) {
        CompletableFuture<Void> write = writeRecord();
        CompletableFuture<Void> durable =
                appends.isEmpty() ? write : appends.getLast().thenCompose(unused -> write);
        CompletableFuture<Void> published = durable.thenRun(() -> state.publishRowCount(rowCount));
        appends.add(published);
        boolean isAwaited = !areRequiredDocumentsDurable();
        published.whenComplete((unused, failure) -> {
            if (isAwaited || failure != null) {
                wakeUpAction.run();
            }
        });
        if (!mayStartCommit()) {
            appends.getFirst().thenRun(wakeUpAction);
        }
    }

    private CompletableFuture<Void> writeRecord() {
        try {
            return log.appendRecord(writer.takeRecord());
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}

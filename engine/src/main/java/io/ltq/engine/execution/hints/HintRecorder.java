package io.ltq.engine.execution.hints;

import io.ltq.api.Reason;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.record.HintWriter;
import io.ltq.engine.traversal.Traversal;
import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import io.ltq.engine.traversal.graph.DocumentTable;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Logs which requests of a query are slow, and which of those fail, for {@link HintedFetchSession}. It scans the
 * documents periodically, so that a request needs no timestamp. Confined to the query's thread.
 */
public final class HintRecorder {
    /** A request is slow if it is open at the second scan after the discovery of its document. */
    private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Bounds the hints of a query for which everything is slow, as on an overloaded cluster. */
    private static final int MAX_SLOW_REQUESTS = 8192;

    private final Traversal traversal;
    private final TermDictionary dictionary;
    private final Consumer<byte[]> recordSink;
    private final Queue<Document> openSlowDocuments = new ArrayDeque<>();
    private int slowRequestCount;
    private int nextDocumentIndex;
    private int documentCountAtLastScan;
    private long nextScanNanos;

    public HintRecorder(Traversal traversal, TermDictionary dictionary, Consumer<byte[]> recordSink, long nowNanos) {
        this.traversal = traversal;
        this.dictionary = dictionary;
        this.recordSink = recordSink;
        nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
    }

    /** Scans the documents if that is due, and returns the time of the next scan. */
    public long scanIfDue(long nowNanos) {
        if (nowNanos - nextScanNanos >= 0) {
            HintWriter writer = new HintWriter(dictionary);
            writeFailedRequests(writer);
            writeSlowRequests(writer);
            if (!writer.isEmpty()) {
                recordSink.accept(writer.takeRecord());
            }
            nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
        }
        return nextScanNanos;
    }

    private void writeFailedRequests(HintWriter writer) {
        for (int count = openSlowDocuments.size(); count > 0; count--) {
            Document document = openSlowDocuments.remove();
            DocumentOutcome outcome = document.getOutcome();
            if (outcome == null) {
                openSlowDocuments.add(document);
            } else if (outcome instanceof DocumentOutcome.Unread unread
                    && unread.reason() != null
                    && isUnresponsivePod(unread.reason())) {
                writer.writeFailedRequest(document.getUrlTerm(), unread.reason());
            }
        }
    }

    private void writeSlowRequests(HintWriter writer) {
        DocumentTable documents = traversal.getDocuments();
        while (nextDocumentIndex < documentCountAtLastScan && slowRequestCount < MAX_SLOW_REQUESTS) {
            Document document = documents.getDocument(nextDocumentIndex++);
            if (document.getOutcome() == null && traversal.isRequested(document)) {
                slowRequestCount++;
                openSlowDocuments.add(document);
                writer.writeSlowRequest(document.getUrlTerm());
            }
        }
        documentCountAtLastScan = documents.getSize();
    }

    /** Any other reason can depend on this executor's credential or deadline, so a successor tries again. */
    private static boolean isUnresponsivePod(Reason reason) {
        return reason == Reason.TIMEOUT || reason == Reason.UNREACHABLE || reason == Reason.POD_UNAVAILABLE;
    }
}

package io.ltq.engine.traversal;

import io.ltq.api.CriticalPath;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.storage.IntRecords;
import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import io.ltq.engine.traversal.graph.DocumentTable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.commons.lang3.StringUtils;

/**
 * When each request of a query was opened and closed, from which its {@link CriticalPath} follows. Times are milliseconds
 * since the query's start, from 1 on. Confined to the query's thread.
 */
public final class RequestTimes {
    // The path is logged, so pods must not be able to inflate it.
    private static final int MAX_STEP_COUNT = 32;
    private static final int MAX_URL_LENGTH = 2_048;

    private static final int OPENED_AT = 0;
    private static final int CLOSED_AT = 1;

    private final DocumentTable documents;
    private final TermDictionary dictionary;
    private final long startEpochMillis;

    /** By document index. A field is 0 until its event. */
    private final IntRecords times = new IntRecords(2);

    private int lastClosedIndex = -1;

    RequestTimes(DocumentTable documents, TermDictionary dictionary, long startEpochMillis) {
        this.documents = documents;
        this.dictionary = dictionary;
        this.startEpochMillis = startEpochMillis;
    }

    void openRequest(int index, int nowMillis) {
        times.extendTo(index + 1);
        times.setField(index, OPENED_AT, nowMillis);
    }

    void closeRequest(int index, int nowMillis) {
        times.setField(index, CLOSED_AT, nowMillis);
        lastClosedIndex = index;
    }

    /** Returns the chain to the request that was closed last. */
    public List<CriticalPath.Step> findLastChain() {
        return findChain(lastClosedIndex);
    }

    /** Returns the chain to the one of {@code indexes} that was closed last. */
    public List<CriticalPath.Step> findLastChain(IntList indexes) {
        return findChain(indexes.intStream()
                .reduce((first, second) -> getTime(first, CLOSED_AT) >= getTime(second, CLOSED_AT) ? first : second)
                .orElse(-1));
    }

    long getRetainedBytes() {
        return times.getRetainedBytes();
    }

    private List<CriticalPath.Step> findChain(int lastIndex) {
        Deque<CriticalPath.Step> steps = new ArrayDeque<>();
        Document document = lastIndex < 0 ? null : documents.getDocument(lastIndex);
        for (; document != null && steps.size() < MAX_STEP_COUNT; document = document.getSupplier()) {
            steps.addFirst(createStep(document));
        }
        return List.copyOf(steps);
    }

    private CriticalPath.Step createStep(Document document) {
        Document supplier = document.getSupplier();
        int linkedAtMillis = Math.max(1, supplier == null ? 0 : getTime(supplier.getIndex(), CLOSED_AT));
        int openedAtMillis = getTime(document.getIndex(), OPENED_AT);
        int openMillis = Math.max(0, getTime(document.getIndex(), CLOSED_AT) - openedAtMillis);
        long waitMillis = document.getOutcome() instanceof DocumentOutcome.Read read
                ? 1 + read.fetchedAtMillis() - startEpochMillis - openedAtMillis
                : 0;
        int permitMillis = (int) Math.max(0, Math.min(openMillis, waitMillis));
        return new CriticalPath.Step(
                StringUtils.abbreviate(
                        dictionary.decodeTerm(document.getUrlTerm()).value(), MAX_URL_LENGTH),
                Math.max(0, openedAtMillis - linkedAtMillis),
                permitMillis,
                openMillis - permitMillis);
    }

    private int getTime(int index, int field) {
        return index < times.getSize() ? times.getField(index, field) : 0;
    }
}

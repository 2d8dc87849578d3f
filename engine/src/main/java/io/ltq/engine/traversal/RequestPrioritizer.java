package io.ltq.engine.traversal;

import io.ltq.engine.evaluation.Evaluator;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.traversal.graph.Document;
import java.util.BitSet;

/**
 * Chooses the priority of each request of one query. A rule follows links without regard to joins and filters, so most
 * documents may be irrelevant to the rows: the likes of posts that do not match, say. See
 * journal/background-requests.md. Confined to the query's thread.
 */
final class RequestPrioritizer {
    private static final int URGENT_REQUEST_COUNT = 32;
    private static final int NEAR_SEED_LINK_COUNT = 2;
    private static final int NO_TEST = -1;

    private final Evaluator evaluator;
    private final BitSet backgroundDocumentIndexes = new BitSet();
    private int requestCount;
    private int openBackgroundCount;
    private int evaluatedLinkCount;

    // The last test since the evaluator was idle. Consecutive links mostly have the same source and predicate.
    private int testedSource = NO_TEST;
    private int testedPredicate;
    private boolean isTestedLinkUnjoined;

    RequestPrioritizer(Evaluator evaluator) {
        this.evaluator = evaluator;
    }

    /** Records that the evaluator has processed the triples that link to the first {@code documentCount} documents. */
    void markLinksEvaluated(int documentCount) {
        evaluatedLinkCount = documentCount;
        testedSource = NO_TEST;
    }

    FetchPriority choosePriority(Document document) {
        if (isBackground(document)) {
            backgroundDocumentIndexes.set(document.getIndex());
            openBackgroundCount++;
            return FetchPriority.BACKGROUND;
        }
        if (requestCount++ < URGENT_REQUEST_COUNT) {
            return FetchPriority.URGENT;
        }
        return isNearSeed(document) ? FetchPriority.NEAR_SEED : FetchPriority.NORMAL;
    }

    void closeRequest(Document document) {
        openBackgroundCount -= backgroundDocumentIndexes.get(document.getIndex()) ? 1 : 0;
    }

    boolean isBackgroundRequest(int documentIndex) {
        return backgroundDocumentIndexes.get(documentIndex);
    }

    int getOpenBackgroundCount() {
        return openBackgroundCount;
    }

    /** Returns the priority for the links of {@code document}, which is near a seed, before they are known. */
    static FetchPriority chooseLinkPriority(Document document) {
        Document supplier = document.getSupplier();
        if (supplier == null) {
            return FetchPriority.URGENT;
        }
        return supplier.getSupplier() == null ? FetchPriority.NEAR_SEED : FetchPriority.NORMAL;
    }

    private boolean isBackground(Document document) {
        int supplierIndex = document.getSupplierIndex();
        if (supplierIndex < 0) {
            return false;
        }
        return backgroundDocumentIndexes.get(supplierIndex)
                || (document.getIndex() < evaluatedLinkCount
                        && isUnjoined(document.getLinkSource(), document.getLinkPredicate()));
    }

    private boolean isUnjoined(int source, int predicate) {
        if (source != testedSource || predicate != testedPredicate) {
            testedSource = source;
            testedPredicate = predicate;
            isTestedLinkUnjoined = evaluator.isUnjoined(source, predicate);
        }
        return isTestedLinkUnjoined;
    }

    private static boolean isNearSeed(Document document) {
        Document ancestor = document.getSupplier();
        for (int count = 0; count < NEAR_SEED_LINK_COUNT && ancestor != null; count++) {
            ancestor = ancestor.getSupplier();
        }
        return ancestor == null;
    }
}

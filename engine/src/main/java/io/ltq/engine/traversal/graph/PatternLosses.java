package io.ltq.engine.traversal.graph;

import io.ltq.api.Outcome;
import io.ltq.engine.reachability.PathAutomaton;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Attributes failed and skipped documents to the triple patterns that were to be looked up in them or below them. It
 * records the automaton states in which each unread document was reached. Confined to the query's thread.
 *
 * <p>Nearly every document has one state, which is stored in it. A document without a state, or whose state has no
 * patterns, counts for every pattern: only the chains of a query say which document is read for what.
 */
public final class PatternLosses {
    static final int NO_STATE = -1;

    private static final int KEY_BYTES = 16;

    private final DocumentTable documents;
    private final LongOpenHashSet furtherStateKeys = new LongOpenHashSet(0);
    private final IntArrayList redirectedIndexes = new IntArrayList();
    private final Int2IntOpenHashMap lostCountsByFirstState = new Int2IntOpenHashMap(0);

    PatternLosses(DocumentTable documents) {
        this.documents = documents;
    }

    void recordState(Document document, int state) {
        if (document.getFirstState() == NO_STATE) {
            document.setFirstState(state);
            if (isLost(document)) {
                lostCountsByFirstState.addTo(NO_STATE, -1);
                lostCountsByFirstState.addTo(state, 1);
            }
        } else if (document.getFirstState() != state && !document.isRead()) {
            furtherStateKeys.add((long) document.getIndex() * PathAutomaton.MAX_STATES + state);
        }
    }

    void onDocumentSettled(Document document) {
        if (document.isRead()) {
            return;
        }
        if (isLost(document)) {
            lostCountsByFirstState.addTo(document.getFirstState(), 1);
        } else if (document.getRedirectTarget() != null) {
            redirectedIndexes.add(document.getIndex());
        }
    }

    /** Returns, for each of {@code patternCount} patterns, its failed and skipped documents that are not speculative. */
    public int[] countDocuments(int patternCount, IntFunction<BitSet> patternsOfState) {
        IntFunction<BitSet> patternsOfFirstState =
                state -> state == NO_STATE ? new BitSet() : patternsOfState.apply(state);
        Int2IntOpenHashMap countsByState = lostCountsByFirstState.clone();
        documents
                .streamSpeculativeDocuments()
                .filter(PatternLosses::isLost)
                .forEach(document -> countsByState.addTo(document.getFirstState(), -1));
        Object2IntOpenHashMap<BitSet> countsByPatterns = new Object2IntOpenHashMap<>();
        collectFurtherPatterns(patternsOfState).forEach((document, patterns) -> {
            if (!documents.isSpeculative(document.getIndex())) {
                countsByState.addTo(document.getFirstState(), -1);
                patterns.or(patternsOfFirstState.apply(document.getFirstState()));
                countsByPatterns.addTo(patterns, 1);
            }
        });
        countsByState.forEach(
                (Integer state, Integer count) -> countsByPatterns.addTo(patternsOfFirstState.apply(state), count));
        int[] counts = new int[patternCount];
        countsByPatterns.forEach((patterns, count) -> {
            for (int index = 0; index < patternCount; index++) {
                counts[index] += patterns.isEmpty() || patterns.get(index) ? count : 0;
            }
        });
        return counts;
    }

    long getRetainedBytes() {
        return (long) KEY_BYTES * furtherStateKeys.size() + (long) Integer.BYTES * redirectedIndexes.size();
    }

    /** Collects the patterns that a document has from other states than its first, and from the URLs that redirect to it. */
    private Map<Document, BitSet> collectFurtherPatterns(IntFunction<BitSet> patternsOfState) {
        Map<Document, BitSet> patterns = new HashMap<>();
        furtherStateKeys.forEach((long key) -> addPatterns(
                documents.getDocument((int) (key / PathAutomaton.MAX_STATES)),
                patternsOfState.apply((int) (key % PathAutomaton.MAX_STATES)),
                patterns));
        for (int documentIndex : redirectedIndexes.toIntArray()) {
            Document document = documents.getDocument(documentIndex);
            if (document.getFirstState() != NO_STATE) {
                addPatterns(document, patternsOfState.apply(document.getFirstState()), patterns);
            }
        }
        return patterns;
    }

    private static void addPatterns(Document document, BitSet added, Map<Document, BitSet> patterns) {
        Document target = document.followRedirects();
        if (isLost(target)) {
            patterns.computeIfAbsent(target, unused -> new BitSet()).or(added);
        }
    }

    private static boolean isLost(Document document) {
        DocumentOutcome outcome = document.isRead() ? null : document.getOutcome();
        return outcome != null && (outcome.kind() == Outcome.FAILED || outcome.kind() == Outcome.SKIPPED);
    }
}

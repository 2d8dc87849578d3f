package io.ltq.engine.traversal.graph;

import io.ltq.api.Outcome;
import io.ltq.engine.reachability.PathAutomaton;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Attributes failed and skipped documents to the triple patterns that were to be looked up in them or below them. It
 * records the automaton states in which each unread document was reached. Confined to the query's thread.
 *
 * <p>Nearly every document has one state, which is stored in it. A document without a state, or whose state has no
 * patterns, counts for every pattern: only the chains of a query say which document is read for what.
 */
public final class PatternLosses {
    static final short NO_STATE = -1;

    private static final int KEY_BYTES = 16;

    private final List<Document> documents;
    private final LongOpenHashSet furtherStateKeys = new LongOpenHashSet(0);

    PatternLosses(List<Document> documents) {
        this.documents = documents;
    }

    void recordState(Document document, int state) {
        if (document.firstState == NO_STATE) {
            document.firstState = (short) state;
        } else if (document.firstState != state && !document.isRead()) {
            furtherStateKeys.add((long) document.getIndex() * PathAutomaton.MAX_STATES + state);
        }
    }

    /** Returns, for each of {@code patternCount} patterns, its failed and skipped documents that are {@code isCounted}. */
    public int[] countDocuments(int patternCount, IntFunction<BitSet> patternsOfState, Predicate<Document> isCounted) {
        Map<Document, BitSet> furtherPatterns = collectFurtherPatterns(patternsOfState);
        Object2IntOpenHashMap<BitSet> countsByPatterns = new Object2IntOpenHashMap<>();
        for (Document document : documents) {
            if (isLost(document) && isCounted.test(document)) {
                BitSet patterns =
                        document.firstState == NO_STATE ? new BitSet() : patternsOfState.apply(document.firstState);
                BitSet further = furtherPatterns.get(document);
                if (further != null) {
                    further.or(patterns);
                }
                countsByPatterns.addTo(further == null ? patterns : further, 1);
            }
        }
        int[] counts = new int[patternCount];
        countsByPatterns.forEach((patterns, count) -> {
            for (int index = 0; index < patternCount; index++) {
                counts[index] += patterns.isEmpty() || patterns.get(index) ? count : 0;
            }
        });
        return counts;
    }

    long getRetainedBytes() {
        return (long) KEY_BYTES * furtherStateKeys.size();
    }

    /** Collects the patterns that a document has from other states than its first, and from the URLs that redirect to it. */
    private Map<Document, BitSet> collectFurtherPatterns(IntFunction<BitSet> patternsOfState) {
        Map<Document, BitSet> patterns = new HashMap<>();
        furtherStateKeys.forEach((long key) -> addPatterns(
                documents.get((int) (key / PathAutomaton.MAX_STATES)),
                patternsOfState.apply((int) (key % PathAutomaton.MAX_STATES)),
                patterns));
        for (Document document : documents) {
            if (document.redirectTarget != null && document.firstState != NO_STATE) {
                addPatterns(document, patternsOfState.apply(document.firstState), patterns);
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
        DocumentOutcome outcome = document.unreadOutcome;
        return outcome != null && (outcome.kind() == Outcome.FAILED || outcome.kind() == Outcome.SKIPPED);
    }
}

package io.ltq.engine.traversal;

import io.ltq.engine.rdf.ByteStringTable;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import io.ltq.engine.traversal.graph.DocumentTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * Tells when all open requests of a query are stragglers. Times are milliseconds since the query's start, from 1 on.
 * Confined to the query's thread.
 *
 * <p>A request counts as sent when the query issues it, unless the query's own earlier requests have used its pod's
 * permits. One that other queries delay is a straggler like one that its pod delays, and so is a
 * speculative one. See journal/settled-event.md.
 */
public final class StragglerDetector {
    /** The result of {@link #findSettleMillis} while a document is open that the query always waits for. */
    public static final long NEVER = -1;

    private static final int POD_PERMIT_COUNT = 10;
    private static final int POD_WINDOW_MILLIS = 1_000;

    private final DocumentTable documents;
    private final TermDictionary dictionary;
    private final UnaryOperator<String> podKeys;
    private final IntPredicate isBackground;
    private final IntPredicate isSpeculative;
    private final long startEpochMillis;
    private final int settleMillis;

    /** By document index: when its request was sent, negated once it is answered; 0 if it has used no permit. */
    private int[] sentAtMillis = IntArrays.EMPTY_ARRAY;

    private final IntSet essentialIndexes = new IntOpenHashSet(2);

    /** The request that was last found not to be a straggler. Usually it still is none, which saves the search. */
    private int witnessIndex;

    private boolean isDisabled;

    StragglerDetector(
            TraversalPlan plan,
            DocumentTable documents,
            TermDictionary dictionary,
            IntPredicate isBackground,
            IntPredicate isSpeculative) {
        this.isSpeculative = isSpeculative;
        this.isBackground = isBackground;
        this.documents = documents;
        this.dictionary = dictionary;
        podKeys = plan.podKeys();
        startEpochMillis = plan.startEpochMillis();
        settleMillis = plan.settleMs();
    }

    /** {@code isEssential} if the document is never a straggler. */
    void openRequest(int index, int nowMillis, boolean isEssential) {
        if (!isDisabled) {
            sentAtMillis = IntArrays.grow(sentAtMillis, index + 1);
            sentAtMillis[index] = nowMillis;
            if (isEssential) {
                essentialIndexes.add(index);
            }
        }
    }

    void closeRequest(int index, DocumentOutcome outcome) {
        if (isDisabled) {
            return;
        }
        sentAtMillis[index] = outcome instanceof DocumentOutcome.Read read
                ? (int) -Math.max(0, Math.min(Integer.MAX_VALUE, 1 + read.fetchedAtMillis() - startEpochMillis))
                : -sentAtMillis[index];
        if (!essentialIndexes.isEmpty()) {
            essentialIndexes.remove(index);
        }
    }

    /** Returns a time before which some open request is no straggler, {@code nowMillis} if all are, or {@link #NEVER}. */
    public long findSettleMillis(int nowMillis) {
        if (!essentialIndexes.isEmpty()) {
            return NEVER;
        }
        return findWitness(nowMillis) ? (long) sentAtMillis[witnessIndex] + settleMillis : nowMillis;
    }

    /**
     * Postpones the send time of each open request to that at which its pod can have had a permit: one window after the
     * tenth request before it. If that one is open too, it alone decides. Background requests are left out: they are
     * most of a large query, yield to the others at the pod, and are not expected to add rows.
     */
    public void estimatePermitWaits(int nowMillis) {
        Map<String, IntArrayList> indexesByPod = new HashMap<>();
        IntArrayList openIndexes = new IntArrayList();
        int prefixLength = Integer.MAX_VALUE;
        for (int index = 0; index < sentAtMillis.length; index++) {
            if (sentAtMillis[index] > 0 && !isBackground.test(index)) {
                String podKey = findPodKey(index);
                indexesByPod.putIfAbsent(podKey, new IntArrayList());
                openIndexes.add(index);
                prefixLength = Math.min(prefixLength, podKey.length());
            }
        }
        IntSet prefixHashes = new IntOpenHashSet();
        for (int index : openIndexes.toIntArray()) {
            prefixHashes.add(hashPrefix(index, prefixLength));
        }
        long oldestRelevantMillis = Math.max(0, (long) nowMillis - settleMillis - POD_WINDOW_MILLIS);
        for (int index = 0; index < sentAtMillis.length && !openIndexes.isEmpty(); index++) {
            boolean isRelevant = (sentAtMillis[index] > 0 || -sentAtMillis[index] > oldestRelevantMillis)
                    && !isBackground.test(index);
            IntArrayList podIndexes = isRelevant && prefixHashes.contains(hashPrefix(index, prefixLength))
                    ? indexesByPod.get(findPodKey(index))
                    : null;
            if (podIndexes != null) {
                postponeRequest(index, podIndexes, nowMillis);
                podIndexes.add(index);
            }
        }
    }

    /** Stops recording. */
    public void disable() {
        isDisabled = true;
        sentAtMillis = IntArrays.EMPTY_ARRAY;
    }

    long getRetainedBytes() {
        return (long) Integer.BYTES * sentAtMillis.length;
    }

    private void postponeRequest(int index, IntArrayList earlierIndexes, int nowMillis) {
        if (sentAtMillis[index] > 0 && earlierIndexes.size() >= POD_PERMIT_COUNT) {
            int earlierMillis = -sentAtMillis[earlierIndexes.getInt(earlierIndexes.size() - POD_PERMIT_COUNT)];
            // A time in the future comes from an owner whose clock is ahead, and would postpone without end.
            if (earlierMillis > 0 && earlierMillis <= nowMillis) {
                sentAtMillis[index] = Math.max(sentAtMillis[index], earlierMillis + POD_WINDOW_MILLIS);
            }
        }
    }

    private boolean findWitness(int nowMillis) {
        int stragglerMillis = Math.max(0, nowMillis - settleMillis);
        if (witnessIndex < sentAtMillis.length && isWitness(witnessIndex, stragglerMillis)) {
            return true;
        }
        for (int index = Math.min(sentAtMillis.length, documents.getSize()) - 1; index >= 0; index--) {
            if (isWitness(index, stragglerMillis)) {
                witnessIndex = index;
                return true;
            }
        }
        return false;
    }

    private boolean isWitness(int index, int stragglerMillis) {
        return sentAtMillis[index] > stragglerMillis && !isSpeculative.test(index);
    }

    private String findPodKey(int index) {
        return podKeys.apply(
                dictionary.decodeTerm(documents.getDocument(index).getUrlTerm()).value());
    }

    /** Spares nearly all documents of other pods the computation of their key. */
    private int hashPrefix(int index, int prefixLength) {
        int urlTerm = documents.getDocument(index).getUrlTerm();
        return ByteStringTable.hashBytes(
                dictionary.getArray(urlTerm),
                dictionary.getOffset(urlTerm),
                Math.min(prefixLength, dictionary.getLength(urlTerm)));
    }
}

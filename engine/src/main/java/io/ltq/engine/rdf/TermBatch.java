package io.ltq.engine.rdf;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Interns terms in batches, and hands out negative placeholders meanwhile. A lookup in a large dictionary is up to three
 * dependent cache misses; the processor overlaps those of different terms only if they are issued in one short loop.
 */
final class TermBatch implements TermSink {
    private static final int MAX_PENDING_TERMS = 128;
    private static final int MAX_PENDING_BYTES = 8192;
    private static final int RECENT_STEM_COUNT = 64;

    private final TermDictionary dictionary;
    private final PredicateFilter filter;
    private final TermBuffer pendingBytes = new TermBuffer();
    private final int[] pendingEnds = new int[MAX_PENDING_TERMS];
    private final int[] pendingStemLengths = new int[MAX_PENDING_TERMS];
    private final int[] pendingHashes = new int[MAX_PENDING_TERMS];

    // The slot of a recent stem is cached already, and a further fragment of it has a slot of its own.
    private final int[] recentStemHashes = new int[RECENT_STEM_COUNT];
    private final int[] prefetchedHashes = new int[MAX_PENDING_TERMS];
    /** The id of placeholder {@code ~index}, for the terms that are no longer pending. */
    private final IntArrayList ids = new IntArrayList();

    private int pendingCount;

    TermBatch(TermDictionary dictionary, PredicateFilter filter) {
        this.dictionary = dictionary;
        this.filter = filter;
    }

    PredicateFilter getFilter() {
        return filter;
    }

    @Override
    public int findPredicate(byte[] bytes, int offset, int length) {
        return filter.findPredicate(dictionary, bytes, offset, length);
    }

    /** Returns a placeholder for the encoded term, valid until {@link #resolvePlaceholders}. */
    @Override
    public int addTerm(byte[] bytes, int offset, int length) {
        beginTerm().appendRange(bytes, offset, offset + length);
        return endTerm();
    }

    /** Returns the buffer to which the caller appends a term in parts, before it calls {@link #endTerm}. */
    TermBuffer beginTerm() {
        if (pendingCount == MAX_PENDING_TERMS || pendingBytes.getSize() >= MAX_PENDING_BYTES) {
            internPendingTerms();
        }
        return pendingBytes;
    }

    /** Returns a placeholder for the term appended since {@link #beginTerm}. */
    int endTerm() {
        pendingEnds[pendingCount] = pendingBytes.getSize();
        return ~(ids.size() + pendingCount++);
    }

    /** Replaces each placeholder in {@code terms} with its term's id. */
    void resolvePlaceholders(IntArrayList terms) {
        internPendingTerms();
        int[] elements = terms.elements();
        for (int index = 0; index < terms.size(); index++) {
            if (elements[index] < 0) {
                elements[index] = ids.getInt(~elements[index]);
            }
        }
        ids.clear();
    }

    private void internPendingTerms() {
        ByteStringTable table = dictionary.getTable();
        byte[] bytes = pendingBytes.getArray();
        for (int index = 0, start = 0; index < pendingCount; start = pendingEnds[index++]) {
            pendingStemLengths[index] = TermDictionary.measureStem(bytes, start, pendingEnds[index] - start);
            int stemHash = ByteStringTable.hashBytes(bytes, start, pendingStemLengths[index]);
            pendingHashes[index] = stemHash;
            int recentIndex = stemHash & (RECENT_STEM_COUNT - 1);
            prefetchedHashes[index] = recentStemHashes[recentIndex] == stemHash
                    ? ByteStringTable.hashBytes(bytes, start, pendingEnds[index] - start)
                    : stemHash;
            recentStemHashes[recentIndex] = stemHash;
        }
        table.prefetchEntries(prefetchedHashes, pendingCount);
        for (int index = 0, start = 0; index < pendingCount; start = pendingEnds[index++]) {
            ids.add(table.internWithStem(
                    pendingHashes[index], bytes, start, pendingStemLengths[index], pendingEnds[index] - start));
        }
        pendingCount = 0;
        pendingBytes.truncateTo(0);
    }
}
